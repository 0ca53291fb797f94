# A cancellation waited for the whole download of a restore

**Found by:** An independent tester (a model).

**How it showed:** While a running job still downloaded 50 MB of restored state at 1 MB/s, `braid cancel` took 42 s. After SIGTERM,
the nodes exited with 1 and reported missing final checkpoints.

**Cause:** The [wait for a verified restore](acknowledgement-before-verified-restore.md) caused this bug. A source's final checkpoint
is complete only once its receivers have acknowledged theirs, and they acknowledged nothing during a download.

**Fix:** A receiver acknowledges its checkpoints while its job is stopping, even during a download.

**Test:** `BackupScheduleTest.cancellationDoesNotWaitForTheDownloadOfARestore`, and `reproductions/operator/cancel-waits-for-download`.

**Cost:** If a segment that was unverified at the stop is corrupt, both final checkpoints share it. The task then
[stops and needs a repair](corrupt-run-goes-unnoticed.md), as it did in earlier releases.
