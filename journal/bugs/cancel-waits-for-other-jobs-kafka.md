# A cancellation waited for another job's Kafka

**Found by:** An independent tester (a model), as a regression of the [check for deleted records](cancel-misses-deleted-result-records.md).

**How it showed:** A healthy job's result topic had lost only expired rows. Its cancellation took over 60 s while the Kafka of another job with 32 sinks was down.

**Cause:** After any deletion, the check ran on the only thread of `ResultTopicMonitor`, behind a round with one timeout for each unreachable sink.
The timeout of 30 s applied only when an attempt had failed, and not while one was pending.

**Fix:** The whole check runs in the pool for stops, and the timeout covers a pending attempt.

**Test:** `BlockedTopicCheckIT.cancellationDoesNotWaitForAnotherJobsKafka`, `CancelScheduleTest.checkForDeletedRecordsTimesOutWhileAnAttemptIsPending`, and
`reproductions/upgrade/cancel-waits-for-other-jobs-kafka`.

**Cost:** A check that would have succeeded after more than 30 s now gives `has_delivered_rows: false`.
