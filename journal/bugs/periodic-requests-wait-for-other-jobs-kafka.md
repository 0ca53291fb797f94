# Periodic offset commits and topic checks waited for other jobs' Kafka

**Found by:** The developers (models), by reading the code after [a similar bug](last-offset-commit-waits-for-other-jobs-kafka.md).

**How it showed:** While the Kafka of a job with 33 sinks was down, a healthy job did not write deleted rows again within a minute. While the Kafka of 16 jobs
was down, a healthy job committed no offsets for a minute.

**Cause:** `ResultTopicMonitor` and `OffsetCommitter` each went through all jobs on one thread, which every unreachable topic blocked for 5 s.

**Fix:** Both run a separate round for each set of Kafka addresses, through `KeyedExecutor`. A thread for each job would have opened as many admin clients at once.

**Test:** `BlockedTopicCheckIT.periodicTopicCheckDoesNotWaitForAnotherJobsKafka` and `GroupOffsetCommitIT.periodicCommitOfOffsetsDoesNotWaitForOtherJobsKafka`.

**Cost:** A node has one more thread for each set of addresses. A round that outlasts its interval is followed by the next without a pause.

**What remains:** Jobs with the same addresses share a round, and so do the sinks of one job that are in different Kafka clusters.
