# A partial task's backup crosses a gap after its source's backup

**Found by.** An independent tester (a model).

**How it showed.** Both backups were restored, the source's first, and a gap was accepted. The hot key's version fell from 32,158 to 30,657, although its owner's checkpoint covered the gap.

**Cause.** `BackupCheck.beginsReplayOfLostState` recognizes a backup by the repair that permitted it. The restored source has the backup's old trim offset and
refuses nothing, so there is no such repair.

In one run of another tester, a crash of the source sufficed instead of its backup, probably because its stored trim offset lagged.

**A fix that was undone.** In 134600ce, the tasks that know what a partial task had counted told it so, and it stopped with `state_lost`. Owners reported the gaps that they had
already applied, and a source's refusal said whether the cursor preceded its highest trim offset. That fixed this case and the [three related ones](intact-partial-task-is-reset.md#what-remains).
An independent tester (a model) then found two regressions: [intact tasks were reset](source-rebuild-resets-intact-partial-task.md), and
[another backup went unrecognized](source-backup-hides-partial-backup.md). The first lost events that Kafka still had, after a single repair, so it was worse than this bug.
An exact fix needs owners to store the offsets that each partial row covers, which is a new format. The bug is open.

**Rejected by reasoning.** A stored fact that the task has failed with `state_lost` would reset it after a restore of its newest checkpoint, or of all tasks. An owner that
refuses lower rows would notice only when a key is next split, and not at all once new events outnumber the lost ones.

**Test.** `reproductions/operator/source-and-partial-backups-lower-hot-key` is expected to fail.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. The repair is now refused, because the partial task has not saved the head.
