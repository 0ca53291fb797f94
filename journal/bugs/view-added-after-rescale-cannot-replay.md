# A view that was added after a rescale could not replay a partial task

**Found by** an independent test.

**Symptom.** A partial task of such a view with a retention lost its objects. It stayed `failed`, and its repair was refused, although no task of the view had been split.

**Cause.** `KeyRouter.mayHaveSplitExpiry` compared the job's parallelism with that at its submission.

**Fix.** A `ViewGroup` stores the parallelism at which it was added, and the comparison uses that.

**Test.** `RescaleExpiryTest.viewThatIsAddedAfterARescaleCanReplayUntilItIsSplit`.

**Cost.** None. A view that an earlier release has added still counts as split.
