# A partial task that skipped a gap during a replay lowered split keys

**Found by.** The developers (models), in the simulation.

**How it showed.** A partial task was rebuilt, or had restored a backup, and its replay lacked records. It skipped them after `repair --accept-loss`, and its
lower rows later replaced the slots that its owners had saved. On real processes, the last of these cases lowered a hot key from 31,029 to 28,861.

| Case | Test in `AcceptedLossTest`, after `ownerKeepsTheEventsOfAPartialTask` |
| --- | --- |
| The replay finds unreadable records. | `WhoseRebuildFindsUnreadableRecords`, `WhoseReplayBecomesUnreadable` |
| The task restarts during the replay, after Kafka has deleted the next records. | `ThatRestartsDuringItsReplay` |
| A source gets a gap during the replay. | `WhoseSourceGetsAGapDuringItsReplay` |
| The backup is restored while a source has no state, whose repair then accepts a gap. | `WhoseBackupIsRestoredWhileItsSourceHasNoState` |

**Cause.** A checkpoint from the middle of a replay looked like any other. `RepairPlanner` also derived a reset only from deleted records and the gaps of sources.

**Fix.** A partial task's checkpoint states whether it was captured before the barrier of a rebuild or of a possible backup. Until its barrier, such a task stops with
`state_lost` instead of skipping a range or crossing a source's gap (`BackupCheck.mayPrecedeLostState`). Its diagnosis names the refused range, so the repair resets it.

**Test.** The tests above, and `reproductions/operator/partial-backup-skips-rebuilt-source-gap`. `partialTaskSkipsAGapWithoutAResetOnceItsRebuildHasEnded` checks the opposite case.

**Cost.** The metadata of version 6 has one more byte. As with any reset, the task loses its share of the events between its failure and the repair.

**Partly undone.** A backup was first recognized as a checkpoint that is not from the preceding epoch, which [reset intact tasks](intact-partial-task-is-reset.md).
The table's last case is therefore open again, and its test and its script fail.

**What remains, by the code.** A checkpoint that an earlier release wrote during a replay has no such byte. A backup of the directly preceding epoch is not recognized,
but the documented restore of a failed task always starts a later one.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. No repair lets a receiver skip input any more.
