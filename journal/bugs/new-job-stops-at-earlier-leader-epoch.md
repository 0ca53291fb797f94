# Every job that continued after a restore of Kafka stopped again

**Found by.** The simulation, once a seed whose repairs are refused continued with `--from`.

**How it showed.** After a restore of Kafka from an older copy, the new job's source failed with "has offset 194 of leader epoch 0 after leader epoch 1". Its repair was refused,
and each further job from that state stopped in the same way, and omitted more records.

**Cause.** After a truncation without a known last read position, as earlier releases stored it, a source accepts only records of the current leader. That rule had two faults here.

- It also applied before the gap. A source whose base preceded an election read valid older records there.
- The planner stored no last read position after a checksum mismatch. So any election between the restore and the start stopped the source after the gap too.

**Fix.** The rule applies only from the end of the gap on. A start stores the position of the mismatch, as a skip does.

**Cost.** None.

**Test.** `RestoredKafkaScheduleTest.newJobRunsIfItsSourcesBasePrecedesAnElection`, `newJobRunsAfterAFurtherElection`, and `LeaderEpochHistoryTest.requiredLeaderEpochDoesNotApplyBeforeTheTruncation`.

## A restore to a lower leader epoch

An independent test then restored Kafka from a copy that was two elections old. Each new job failed with "the job read offset 1499 in leader epochs 2 and 4".

**Cause.** Kafka answers for an epoch that its log lacks with the end of a lower one. The planner took those offsets for retained, so the new source read them again, and compared their epoch with the stored one.

**Fix.** If a base has read a later epoch than the current one, the gap begins at the last position of the earlier epochs, and its cause is `diverged`.

**Cost.** A task whose base lies in that range lacks the replacements there, and the loss names them.

**What remains.** Further elections before the start hide the lower epoch, so the first new job can still stop. The next one then omits all offsets up to the read position that its bases lack, and runs.

**Test.** `RestoredKafkaScheduleTest.newJobRunsAfterARestoreToALowerLeaderEpoch` and `secondNewJobRunsIfLaterElectionsHideTheLowerLeaderEpoch`.
