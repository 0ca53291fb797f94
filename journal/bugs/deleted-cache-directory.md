# A deleted cache directory was never created again

**Found by.** An independent tester (a model).

**How it showed.** After the directory was deleted, a store outage stopped the input, although the disk had room.

**Cause.** Only the constructor of `DirectoryDiskCache` created the directory.

**Fix.** Each write creates it if it is missing.

**Test.** `DirectoryDiskCacheTest.deletedDirectoryIsCreatedAgain`, and `reproductions/core/deleted-cache-directory`.
`aFailedWriteReturnsItsShareOfTheBudget` had used the missing directory as its fault, and now blocks the entry's path instead.

**Cost.** One `stat` for each cached segment.
