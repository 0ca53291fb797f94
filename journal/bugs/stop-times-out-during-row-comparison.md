# A stop timed out while a sink scanned its result topic

**Found by:** An independent tester (a model).

**How it showed:** After a partial task's accepted loss, a sink read a partition of 3,000,000 rows once for each of 128 owners. A stop of the healthy
cluster gave up after 15 s and exited with 1. Nothing was lost.

**Cause:** `StopActivity` counts the rows that a sink writes, but neither the reads of `RemovedKeySearch` nor those of `TopicScan`.

**Fix:** The bug is open. A wrapper of the sink's `ResultWriter` could count scanned records for `StopActivity`. It was drafted, but never run.

**Test:** `ShutdownScheduleTest.shutdownWaitsForASinkThatKeepsScanning` is expected to fail for both kinds of scan.
The tester's script is `reproductions/operator/stop-times-out-during-row-comparison`.
