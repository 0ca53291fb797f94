# A healthy task's backup stopped the downloads of restored tasks

**Found by** an independent test. The [pacing of downloads](../download-pacing.md) had caused it.

**How it showed.** While `braid backup` verified 1.2 GB on a worker, an owner of 153 MiB that recovered there needed 61 s for its download, in place of 11.

**Cause.** Paced downloads rank behind all others. A backup's reads of its own epoch's objects are not paced, so they had come to rank ahead of every restore's old runs.

**Fix.** Backups rank behind paced restores again. One that is not paced passes them only while they wait for the pacer, so that it still keeps up with its task's uploads.

**Test.** `BackupPriorityTest.pacedRestoreEndsBeforeTheBackupOfAHealthyTask` and `backupContinuesWhileARestoreWaitsForThePacer`.

**Cost.** A backup waits for the worker's restores, as in release 0.5.0.
