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

## A restore to a lower leader epoch is still open

An independent test showed that every new job stops if the restored log lacks the source's leader epoch, because Kafka then answers with the end of a lower one.
Commit f43002d1 let `GapPlanner` treat that as a divergence. It passed the tester's script, but `RepairScheduleTest.sourceStopsIfKafkaTruncatesTheHeadThatATaskWaitsFor` then got the loss `diverged` twice for a plain truncation.
It was undone, and has the three schedules from which another attempt can start.
