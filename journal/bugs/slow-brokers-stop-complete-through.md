# Slow Kafka responses stopped `complete_through`

**Found by.** An independent tester (a model). The fix of [the added partition behind stale brokers](added-partition-behind-stale-brokers.md) caused it.

**How it showed.** Each response of two healthy brokers took 500 ms. Rows stayed current, but `complete_through` was up to 33 s old.

**Cause.** A partition count that took over 200 ms counted as missing. The controller's confirmation, which the previous round had requested, had
expired by the time the next round used it.

**Fix.** A source waits for slow brokers until a majority has answered or the controller has confirmed the leader. A confirmation's age is measured at the start of
the round, which is the instant that the offsets must cover. While confirmations are needed, each round also requests one at its start.

**Test.** `MisleadingBrokerTest.partitionCountIsCurrentWhileBrokersAreSlow`, and `reproductions/kafka/slow-brokers-stop-complete-through`.
