# A stored job above a new limit could not resume

**Found by.** An independent tester (a model).

**How it showed.** A job of f62751a with 1,563,840 words for each event ran after the upgrade, but its file was refused once it had been
cancelled.

**Cause.** The command and the coordinator applied the limit before they knew that the submission was a resumption.

**Fix.** The coordinator passes the stored views to the compiler, which applies the limit only if the file adds a view. `braid submit`
leaves the decision to the cluster if the file could resume an earlier job.

**Test.** `StoredViewTest.storedJobAboveTheWordLimitResumesButGetsNoFurtherView`.

**Cost.** None.
