# A gap's repair reset partial tasks whose checkpoints were intact

**Found by.** An independent tester (a model), who reviewed [an earlier fix](partial-task-skips-gap-during-replay.md). No release had this bug.

**How it showed.** A source or a partial task had once been rebuilt. Kafka later deleted 10 unread records, and the worker restarted before `repair --accept-loss`.
The partial task then failed with `state_lost`, and the next repair reset it. A hot key counted 47,129 of 54,601 events, although none was in the gap.

**Cause.** `BackupCheck` took a checkpoint that was not from the preceding epoch for a backup. An epoch whose source has failed can end without a checkpoint.
It also took more rebuilds than resets for a running rebuild, which is wrong after a reset that follows an exact rebuild. Such a task was reset again.

**Fix.** The repair that permits a partial task's backup clears `hasCheckpoints` in its [record](../checkpoint-records.md). The task begins a replay of lost state only if it finds
that, or if it is rebuilt and was never reset. Its checkpoints carry that fact until its barrier, as before.

**Test.** `AcceptedLossTest.intactPartialTaskCrossesAGapAfterAnEarlierRepairAndRestarts` and `partialTaskThatWasRebuiltAndThenResetCrossesAGapWithoutAnotherReset`,
and `reproductions/operator/intact-partial-task-is-reset`, also with `--source`.

**Cost.** No format changes, but the following cases of the earlier fix are open again.

## What remains

In these cases, a partial task crosses an accepted gap in its replay, and its rows later lower hot keys. Each has an expected failure in `AcceptedLossTest`.

| Case | Missing evidence |
| --- | --- |
| Its backup is restored while a source has no state (`reproductions/operator/partial-backup-skips-rebuilt-source-gap`). | No source refuses the backup, so no repair records it. |
| Its backup is restored after an earlier repair of the task. | The same, because that repair permits every later rewind. |
| It is rebuilt exactly after a reset, which only unreadable records allow. | The job does not store the order of rebuilds and resets. |

A fix needs a new stored fact, such as that the task has failed with `state_lost` since its last checkpoint.

By the code, two needless resets remain, whose loss the repair names. `checkReplayReplacesState` still uses epochs, for a repaired task whose own replay needs deleted records.
A task that resumed from a backup under an earlier release counts as replaying until its first checkpoint after the upgrade is recorded.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. No repair resets a partial task any more, and a source serves no cursor below a skip.
