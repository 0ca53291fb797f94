# A stop timed out while a sink scanned its result topic

**Found by:** An independent tester (a model).

**How it showed:** After a partial task's accepted loss, a sink read a partition of 3,000,000 rows once for each of 128 owners. A stop of the healthy
cluster gave up after 15 s and exited with 1. Nothing was lost.

**Cause:** `StopActivity` counts the rows that a sink writes, but neither the reads of `RemovedKeySearch` nor those of `TopicScan`.

**Fix:** A sink task counts the records that it scans, its merge steps and the frames that it compares, and `StopActivity` includes that count.
That alone was not enough: the tester's script then failed
after 45 s, when the owners' delivery timeout expired. So `ShutdownTracker` also postpones the outcome of undelivered rows while a sink task reports
activity, for up to 4 minutes from the start of the shutdown. That limit ends a stop whose scan keeps starting again.

**Test:** `ShutdownScheduleTest.shutdownWaitsForASinkThatKeepsScanning`, whose scans now outlast the delivery timeout, and
`repeatedScanDelaysAShutdownByAtMostFourMinutes`. The tester's script is `reproductions/operator/stop-times-out-during-row-comparison`.

**Cost:** A stop can take 4 minutes before it exits with 1.

**Not verified:** The tester's script has not passed, because it kills the coordinator after 100 s. A copy that waits 280 s passed once, after 204 s.
On an overloaded machine, one run delivered the last row but exited with 1 after 101 s. Merge steps
and compared frames were counted only after that run, as its probable cause, and have no test of their own. Two other runs ended before the stop, because
`braid repair` did not return within 200 s.

**What remains:** The scan is as slow as before. A cancellation still reports undelivered rows if a sink confirms nothing for 45 s, as the manual says.
