# A job on Kafka 3.9 with ZooKeeper was accepted, but could not recover

An independent tester (a model) found it. **Such a job is now refused. It still cannot run.**

**How it showed:** The submission got 201, but `complete_through` stayed null, and the status blamed too few replicas. After a worker's restart, reads got 503.
Release da05373 fails the same script in the same way, so this is no regression from it. The two earlier releases do not send the request in question, and were not tried.

**Cause:** Brokers with ZooKeeper lack `DescribeTopicPartitions`, and `OffsetRound` discarded that failure. The submission's admin client falls back to `Metadata`.

**Fix:** A submission sends that request to the input topic's leaders, and is refused if one lacks it and none answers it. A timeout refuses nothing.
A stored job's source reports the same cause. The manual now requires KRaft.

**Rejected without an attempt:** A fallback to `Metadata`. [The confirmation of a leader](../kafka-end-offsets.md) assumes that a broker updates its metadata cache before it changes
a partition's role. ZooKeeper's controller sends `LeaderAndIsr` before `UpdateMetadata`, and has no `DescribeQuorum`. So a stall could have become a stale end offset.

**Tests:** `MisleadingBrokerTest.leaderWithoutDescribeTopicPartitionsIsReportedAsUnsupported` and `brokersAreUnsupportedOnlyIfOneLacksTheRequestAndNoneAnswersIt`.
Only `reproductions/connectors/zookeeper-kafka-stalls-job` covers the submission itself. It needs the jars of Kafka 3.9.1.

**Cost:** A submission makes one more request to each leader, and waits at most 3 s for the first answer.
