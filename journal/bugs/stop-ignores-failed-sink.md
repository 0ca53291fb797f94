# A stop reported delivered rows although the sinks had failed

**Found by.** An independent tester (a model), with `reproductions/upgrade/cancel-reports-delivery-with-failed-sink`.

**How it showed.** The result topic was recreated while no input arrived. A cancellation reported `has_delivered_rows: true` with 0 of 100 rows in the topic.

**Cause.** `JobStop` asked only the owners, which had no unconfirmed row.

**Fix.** A failed sink task makes the outcome `UNDELIVERED_ROWS`, also for the stop of a cluster.

**Test.** `CancelScheduleTest.rowsDoNotCountAsDeliveredIfAnIdleSinkHasFailed`.

**Cost.** A copy of a store whose sinks have failed now always stops with exit code 1.
