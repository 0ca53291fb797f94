# A stop did not notice deleted records of a result topic

**Found by:** An independent tester (a model).

**How it showed:** After `DeleteRecords` on a result topic, a cancellation replied `has_delivered_rows: true`, and the topic had 0 of 100 rows.

**Cause:** A sink's check at a stop compares leader epochs and end offsets, but not start offsets. Only `ResultTopicMonitor` read those, every 30 s. It skipped a job that was
being cancelled, and the stop's outcome ignored what it had found. The outcome also ignored `expired_rows_lost`.

**Fix:** Once the tasks have delivered their rows, a cancellation or shutdown waits for a check of the start offsets (`DeletionChecks`). The check has deleted rows
written again, and is then repeated. The stop reports undelivered rows if the topic's settings forbid that rewrite, if the check fails for 30 s, or if a loss of expired rows
has not been accepted.

Reports from before the rewrite must not end the stop. So an owner's report names its sink tasks' epochs, and a sink's report its rebuild count (`StopProgress.sinkVersion`).

**Test:** `StopOutcomeIT`, `ResultRetentionIT`, `CancelScheduleTest.reportsFromBeforeARewriteDoNotEndTheCancellation` and
`rowsDoNotCountAsDeliveredIfTheCheckForDeletedRecordsKeepsFailing`, and `reproductions/upgrade/cancel-misses-deleted-result-records`, also with `--degraded`.
Random simulation runs have no such check, because it is part of the server.

**Cost:** A stop takes a few more requests to Kafka, which the coordinator must now reach too. A stop after a deletion waits for the rewrite. Task reports have one more number.
