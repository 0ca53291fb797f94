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

**Second fix:** A checkpoint of an earlier release has no name. Unless it is that of the directly preceding epoch, an aggregate or partial task
now checks that up to 64 keys of its oldest run route to that task. That restore waits for two more GETs.

**What remains:** Nothing in such a checkpoint identifies a source, a view or a job, and partial tasks that share their owners have the same keys.
The bytes of the wrong backup can equal those of a right one, so only refusing every backup of an earlier release would be safe. That would turn
exact restores into accepted losses.

So no fix is possible. Two jobs with the same SQL can have inputs that agree in their offsets and keys, and differ in their values. Either job's
backup is then a valid state of the other, and once Kafka has deleted that input, nothing that Braid can read tells them apart.

**Since the [automatic backups](../backups.md):** A checkpoint without a name is ignored if its view is from release 0.4.0 or later, or if the task has a backup.

**Third fix:** A reviewer noted that the keys can show the mistake in the directly preceding epoch too, so that checkpoint is now checked as well. It costs each
aggregate and partial task of a release before 0.4.0 two GETs at the upgrade, whose time was not measured. The manifest now decides whether a checkpoint has a name, in place of
the metadata's version. The test is `BackupScheduleTest.ownerOfAnOldViewRefusesAnotherOwnersCheckpointOfThePrecedingEpoch`.
