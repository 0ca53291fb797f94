# One failed task disabled the checks of all result topics

**Found by.** An independent tester (a model), with `reproductions/connectors/failed-sink-disables-topic-monitor`.

**How it showed.** One of a job's sinks had failed. Rows that were then deleted from a second topic were never written again, and the wrong
settings of a third were not reported.

**Cause.** `ResultTopicMonitor` checked a job only while all its tasks were running.

**Fix.** It checks every sink of a job that is not cancelled, unless all tasks of that sink have failed. Only the adoption of an earlier
release's topics still waits for all tasks.

**Test.** `RepairIT.deletedResultRowsAreWrittenAgainWhileAnotherSinkHasFailed`.

**Cost.** None is known.
