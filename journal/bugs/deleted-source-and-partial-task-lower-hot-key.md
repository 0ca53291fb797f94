# A partial task that lost its objects together with its source lowered a hot key

**Found by.** An independent tester (a model).

**How it showed.** Kafka had deleted old input, and the objects of a source and of a partial task were deleted. Only the source failed. After
`repair --accept-loss` the hot key was exact. When it was next split to that task, its version fell from 31,029 to 24,723 for good.

**Cause.** A partial task learned of its lost state only from a source's trim offset, and the empty source had none. The source's gap omitted the deleted
records for all receivers, so the empty task crossed it without a reset. Its lower rows then replaced its owners' slots.

**Fix.** A partial task with rows and two checkpoints has that fact [recorded in the cluster state](../checkpoint-records.md). A successor that finds the record
and no checkpoint stops with `state_lost` (`BackupCheck.checkAtStart`), and the repair resets it. [Owners had the same bug](deleted-source-and-owner-lose-counts.md).

**Test.** `RepairScheduleTest.partialTaskIsResetIfItsObjectsAreDeletedWhileItsSourceHasNoState`, and
`reproductions/operator/deleted-source-and-partial-task-lower-hot-key`. `partialTaskThatNeverHadACheckpointCrossesAGapWithoutAReset` checks the opposite case.

**Cost.** One more change of the cluster state for each partial task that gets rows, in the existing format.
As with any reset, the task loses its share of the events between its failure and the repair.

**First version.** The task stopped only when its replay reached the source's gap, so the operator had to repair twice.

**Rejected by reasoning.** Without the record, a deletion looks like a crash before the first checkpoint, after which a reset would lose events needlessly.
The owners' stamps cannot replace it, because a closed edge sends no status.

**What remains.** The deletion goes unnoticed if it precedes the record: before the task's second checkpoint, or before its first one since an upgrade.
`UnrecordedDeletionTest` is expected to fail: after one checkpoint, the hot key counts 64 of 80 events. The upgrade has no test.

**Since the [automatic backups](../backups.md):** A task without a checkpoint publishes only after an exact replay, and no skip is stored meanwhile. `LostStateScheduleTest` has the schedule.
