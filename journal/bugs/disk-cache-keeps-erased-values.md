# A worker that had returned kept erased values in its disk cache

**Found by.** An independent test of `delete_when`.

**How it showed.** A worker was killed, and later got its tasks back. 13 minutes after an erasure, files from before the kill still had the values.

**Cause.** A file was deleted when the running store retired its segment, or when no task had its prefix. A file of an earlier process met neither condition.

**Fix.** Each periodic merge deletes the task's entries that no run uses. Doing so at the restore would put the deletion on the path of a recovery. A deleted entry is only a cache miss, and those without an upload are pinned.

**Not fixed.** A standby runs no merge, so it keeps such files until its task starts there or leaves.

**Test.** `ErasureScheduleTest.periodicMergeDeletesTheCacheEntriesOfAnEarlierProcess` and `DirectoryDiskCacheTest.unusedEntriesOfOneTaskAreDeleted`.
