# An owner that lost its objects together with its source continued empty

**Found by.** A developer (a model), who looked for [a partial task's bug](deleted-source-and-partial-task-lower-hot-key.md) in the other tasks.

**How it showed.** Kafka had deleted old input, and the objects of a source and of an aggregate task were deleted. Only the source failed, and its repair named a loss
"unless a checkpoint covers them". The rows then counted 61,497 of 80,000 events. No gap named the aggregate task, so the operator had no reason to restore its backup.

**Cause.** Without a retention, an owner learned of its lost state only from a source's trim offset, and the empty source had none.

**Fix.** The cluster state [records](../checkpoint-records.md) for every owner that it has two checkpoints. An owner or partial task that finds this record and no checkpoint
stops with `state_lost` when it starts (`BackupCheck.checkAtStart`). A sink task has no objects, so it is not affected.

**Test.** `RepairScheduleTest.taskThatIsDeletedWhileItsSourceHasNoStateFailsAndCanRestoreABackup`, and `reproductions/operator/deleted-source-and-owner-lose-counts`.

**Cost.** One more change of the cluster state for each owner, in the existing format. Such a task now needs `braid repair` even if Kafka has all its input.

**What remains.** The deletion goes unnoticed if it precedes the record: before the task's second checkpoint, or before its first one since an upgrade.
`UnrecordedDeletionTest` is expected to fail: after one checkpoint, a key counts 72 of 80 events. The upgrade has no test.

**Since the [automatic backups](../backups.md):** A task without a checkpoint publishes only after an exact replay, and no skip is stored meanwhile. `LostStateScheduleTest` has the schedule.
