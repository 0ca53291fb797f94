# A shutdown gave up on one slow checkpoint or sink

**Found by:** The developers (models).

**How it showed:** A final checkpoint or a sink's backlog took over 15 s. The nodes exited with code 1, although that task was still working.

**Cause:** Only a task's step to its next stage counted as progress.

**Fix:** A stopping task reports every 2 s in which it has read, applied, restored or written anything, or is uploading a checkpoint
(`StopActivity`). Each such report restarts the 15 s.

**Test:** `ShutdownScheduleTest.shutdownWaitsForOneSlowCheckpoint` and `shutdownWaitsForASinkThatKeepsWriting`.

**Cost:** Without the store, a shutdown gives up after 30 s in place of 15. If the store refuses only uploads, it takes the coordinator's whole limit of
5 minutes. A task that is still `restoring` reports no activity.
