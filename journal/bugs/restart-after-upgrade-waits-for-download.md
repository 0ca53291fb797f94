# A task that restarted soon after an upgrade waited for half of its download

**Found by:** An independent tester (a model), as a regression of the [check of a backup's keys](foreign-backup-accepted.md).

**How it showed:** A worker was lost before its task had written a checkpoint in the new format. The first read succeeded after 41 s instead of 2 s.

**Cause:** The check read an ordinary page. That needs the first segment of every run, and never fetches ahead of the download.

**Fix:** `LazyTable.sampleKeys` reads only the oldest run, and fetches its index and first blocks ahead of the download, as a read of one key does.

**Test:** `PageReadTest.sampleOfKeysDoesNotWaitForTheDownload` and `reproductions/upgrade/restart-after-upgrade-waits-for-download`.

**Cost:** Such a restart still takes two more GETs in turn.
