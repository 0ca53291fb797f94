# A stop does not notice deleted records of a result topic

**Open.** An independent tester (a model) found it. No fix was tried.

**How it showed:** After `DeleteRecords` on a result topic, a cancellation replied `has_delivered_rows: true`, and the topic had 0 of 100 rows.

**Cause:** A sink's check at a stop compares leader epochs and end offsets, but not start offsets. Only `ResultTopicMonitor` reads those, every 30 s. It skips a job that is
being cancelled, and the stop's outcome ignores what it has found.

**Test:** `reproductions/upgrade/cancel-misses-deleted-result-records --degraded` is expected to fail.
