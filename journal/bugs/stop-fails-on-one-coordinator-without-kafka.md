# A coordinator without Kafka reports an incomplete stop

**Found by:** An independent tester (a model), as an effect of the [check for deleted records](cancel-misses-deleted-result-records.md).

**How it showed:** Three coordinators stopped in turn, and only the second was cut off from Kafka. It exited with 1 after 15 s, although the result topic had all rows.
Before that check existed, it exited with 143.

**Cause:** Each coordinator that stops the jobs reads the result topics' start offsets itself. The second could not, so it did not know whether Kafka had deleted rows.
Its log says that the shutdown has timed out while waiting for that check.

**Fix:** Once a peer's stop has been pending for 5 s, every other coordinator evaluates it too, with its own check, and stores the outcome if that is complete.
The stored stop record carries the result, so no new request between coordinators is needed.

**What remains:** A coordinator that exits after the outcome was stored checks the topics again, because Kafka may have deleted rows since. Without Kafka, its exit code 1 is true.

**Test:** `ShutdownScheduleTest.coordinatorWithoutKafkaTakesTheCheckOfAPeer`.
