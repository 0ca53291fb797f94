# A deleted result topic hid an incomplete stop

**Found by:** An independent tester (a model).

**How it showed:** A result topic was deleted and created again between the exits of the last worker and of the coordinator. Both exited with 143,
and the topic had 0 of 100 keys.

**Cause:** `TopicAdministrator.findDeletedRows` reports nothing for a topic that is missing or has another ID, because the sink task fails then.
After the workers' exit, no sink task runs.

**Fix:** `ResultTopicMonitor.checkStoppingJob` also compares the ID of each result topic with the stored one.

**Test:** `StopOutcomeIT.shutdownReportsATopicThatWasDeletedAfterTheWorkersExit`, which fails without the fix, and
`reproductions/operator/deleted-topic-hides-incomplete-stop`.

**Cost:** Each stop and cancellation describes each result topic once more. That was not measured for a job with many sinks.

**What remains:** A job that has a sink with expiring windows, or is being cancelled, [is not checked again](sink-added-without-workers-hides-incomplete-stop.md).
