# A restored Kafka with a lower leader epoch passed the sink's check

**Found by.** An independent test.

**How it shows.** Kafka returns to a copy that has had fewer elections than the original, while all workers are down, and the partition regrows. The result topic retracted 50 published events, and the job was `running`.

**Cause.** A batch of any other leader epoch counted as incomparable, which leaves the decision to the end of the checksum's epoch. The restored leader does not know that epoch, so its end showed no loss.

**Fix.** A batch of an earlier leader epoch at the checksum's offset is a replacement. The lookups of cursors, sent positions and first batches share that rule.

**A wrong first version.** The different batch can also be from a log that a second unclean election has brought back. Its diagnosis then replaced the one that skips all records of that log, and
`GapAtUpgradeTest` counted three events twice. After a gap that does not say how far the job had read, a different batch now also skips to the partition's end.

**Cost.** An unclean election can cause the same finding. That loss is then permanent too, although the lost records might return.

**Tests.** `ReplacementCheckTest.batchOfAnEarlierLeaderEpochIsAReplacement` and `RestoredKafkaScheduleTest.resultPositionsRevealACopyWithAnEarlierLeaderEpoch`. `RestoredBrokerIT` had asserted the old status.
