# A coordinator without Kafka reports an incomplete stop

**Documented, and not changed.** An independent tester (a model) found it, as an effect of the [check for deleted records](cancel-misses-deleted-result-records.md).

**How it showed:** Three coordinators stopped in turn, and only the second was cut off from Kafka. It exited with 1 after 15 s, although the result topic had all rows.
Before that check existed, it exited with 143.

**Cause:** Each coordinator that stops the jobs reads the result topics' start offsets itself. The second could not, so it did not know whether Kafka had deleted rows.
Its log says that the shutdown has timed out while waiting for that check.

**Decision:** Exit code 143 promises that the topics have all rows, so 1 is the true report of a coordinator that cannot know. To use a peer's check,
it would need a new request between coordinators, which was not tried. [The manual](../../docs/jobs.md#cancelling-a-job) now lists this cause.

**Test:** None covers this shutdown. `CancelScheduleTest.rowsDoNotCountAsDeliveredIfTheCheckForDeletedRecordsKeepsFailing` covers the same rule for a cancellation.
