# A partial task's backup crosses a gap after its source's backup

**Found by.** An independent tester (a model).

**How it showed.** Both backups were restored, the source's first, and a gap was accepted. The hot key's version fell from 32,158 to 30,657, although its owner's checkpoint covered the gap.

**Cause.** `BackupCheck.beginsReplayOfLostState` recognizes a backup by the repair that permitted it. The restored source has the backup's old trim offset and
refuses nothing, so there is no such repair.

The three cases that [an undone fix](intact-partial-task-is-reset.md#what-remains) had left open have the same cause: the history of repairs does not say what a task had counted.

**Fix.** The tasks that know what it had counted now tell the partial task, which stops with `state_lost`, so that the repair resets it.

- An owner's status lists the gaps of sources whose end it had reached before it knew them (`AppliedGaps`). A partial task whose replay skips such a gap stops if that
  owner's stamp is above the last change in its checkpoint (`SkippedGapCheck`). It sends an owner no row until that owner knows the gap.
  Frames now carry the stamp of the last change, because the stamp of an epoch without changes would look like a lost change.
- A source's refusal says whether the cursor precedes its highest trim offset, and the rewind of a partial task no longer lowers the stored trim offset. That replaces the
  test of epochs in `checkReplayReplacesState`, which reset a once repaired task after an epoch without a checkpoint.

**Test.** `reproductions/operator/source-and-partial-backups-lower-hot-key` and `partial-backup-skips-rebuilt-source-gap`. The mutations `regression-gap-check-*` each
remove one clause, and `mutation-hints.txt` names the case of `AcceptedLossTest` that then fails. Four of them cause a needless reset.

**Cost.** Packets and the handshake have version 7, so an upgrade needs a stop. No stored format changes. The operator repairs twice, and the task loses its share of the
events between its failure and the second repair. A stamp does not name offsets, so by the code a task is also reset if the changes that it lacks lie outside the gap,
or if the owner's stamp is from an earlier release or precedes a reset. For an intact task, that takes a gap that ends between its checkpoint and its owner's cursor,
and either a source without state or an epoch without a checkpoint.

**Failed attempts.** The first version also reset a task that had never written a checkpoint, which failed `RepairScheduleTest`, and one that had merely crashed.

**Rejected by reasoning.** A stored fact that the task has failed with `state_lost` would reset it after a restore of its newest checkpoint, or of all tasks. Hot keys would then lose
events that Kafka has. An owner that refuses lower rows would notice only when a key is next split, and not at all once new events outnumber the lost ones.

## What remains

Each case needs a source that has lost its state too, and has an expected failure in `AcceptedLossTest`. Only events of the accepted gap are lost.

| Case | Why it is open |
| --- | --- |
| The gap ends after the owner's cursor. | A restore of all tasks looks the same, and a reset would lose all split events after the gap. |
| The task checkpoints and restarts after its backup, before an owner has reported the gap. | Neither side stores its evidence. By the code, an owner that checkpoints and restarts between the repair and its report has the same effect. |
| The task has no checkpoint, and none is recorded. | Stamps cannot tell whether the gap had split events, and a crash before the first checkpoint must cause no reset. |
