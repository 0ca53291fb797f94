# An update was refused although it was stored

**Found by.** An independent tester (a model).

**How it showed.** An update waited for a paused worker, and a cancellation arrived. The update got 409, but the job then resumed only with the updated file.

**Cause.** `UpdateOperation` checked the job's phase and compared the plans in every round, also after its own write.

**Fix.** Once it has seen the update in the stored state, it only waits. A cancellation refuses it only while that state lacks the update.

**Test.** `AddedSinkScheduleTest.storedUpdateSucceedsAlthoughACancellationPrecedesItsReply` and `reproductions/faults/refused-update-is-stored`.

**Cost.** None.
