# A scan during a download slowed all later scans

**Found by.** An independent tester (a model), by reading the code.

**How it showed.** Only in a unit test. On real processes, the difference was within the noise of one pair of runs.

**Cause.** A page that had to wait for the download was dropped without being closed. It still counted toward the store's limit, so
later scans used the smallest pages and read nothing ahead.

**Fix.** The page is closed.

**Test.** `KeyScanTest.scanThatWaitedForTheDownloadDoesNotSlowLaterScans`.

**Cost.** None.
