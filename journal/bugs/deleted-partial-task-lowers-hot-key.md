# A rebuilt partial task that lost its objects lowered a hot key

**Found by.** An independent tester (a model).

**How it showed.** A partial task had once been rebuilt exactly. Kafka deleted old input, and then the task's objects were deleted. After
`repair --accept-loss` the hot key was exact. When it was next split to that task, its version fell from 31,029 to 24,723 for good.

**Cause.** A repair permits a task's rewind for good, so the source served the empty task instead of reporting lost state. The replay failed with `deleted`,
and the repair let the task skip the gap without a reset. Its owners did not freeze their slots, which its lower rows then replaced.
An aggregate task took the same path. Its refusal said "unless a checkpoint covers them", and omitted the advice about backups.

**Fix.** Such a task reports `state_lost` if it restored no checkpoint, has not passed its barrier, and needs deleted records (`BackupCheck.checkReplayReplacesState`).
An aggregate task does so only at a partition's start offset and before its first gap: otherwise it would discard what it has replayed, or could be rebuilt without end.

**Test.** `RepairScheduleTest.deletedCheckpointsOfARebuiltTaskAreLostState`, and `reproductions/operator/deleted-partial-task-lowers-hot-key`.

**Cost.** As with any reset, the partial task loses its share of the events between its failure and the repair.

**Backups.** The tester saw the same delayed loss after restoring a partial task's backup from before an accepted gap. A partial task now reports `state_lost` for such a backup,
and for one that needs deleted records (`BackupScheduleTest.partialTaskIsResetIfItsBackupCannotBeReplayed`). The latter is recognized as a checkpoint that is not
from the preceding epoch. So a task that was repaired before is also reset, with a named loss, if Kafka has deleted its next records and the preceding epoch stored nothing.

**Later.** A partial task still [skipped gaps during its replay](partial-task-skips-gap-during-replay.md), which is fixed too.
