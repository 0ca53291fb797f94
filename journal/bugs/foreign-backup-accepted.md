# A task restored the backup of another task

**Found by:** An independent tester (a model).

**How it showed:** The backup of one aggregate task was copied to the prefix of another. The job ran without a warning, and that
task's keys fell from version 50 to 1.

**Cause:** A checkpoint named neither its job nor its task.

**Fix:** The manifest ends with the job's unique name and the task's name, and a checkpoint with another name counts as
unreadable. A partial task's name includes its number of resets, because its owners would count the events of an earlier backup
twice.

**Test:** `CorruptionTest.checkpointsOfAnotherTaskStopTheTask` and
`BackupScheduleTest.partialTaskRefusesItsBackupFromBeforeItsReset`.

**Cost:** Checkpoint objects have format version 2, and are about 50 bytes larger.

**What remains:** A checkpoint of an earlier release has no name, so any task with the same row widths still restores it.
