# Small events for evicted wide rows ended workers

**Found by.** An independent tester (a model).

**How it showed.** 12,000 evicted rows of 45 KB each got an event of 20 bytes. A worker of 512 MiB exited with `OutOfMemoryError` within seconds.

**Cause.** An owner pins each changed row for its sink while the row is still a small delta. The store loaded every pinned row without a look at the
budget, and could evict none of them.

**Fix.** Three limits apply in the store, so they cover sink queues, scans, fills and partial tasks alike.

- Wide rows that are being loaded for pins take at most an eighth of a store's share (`WideRowLoads`).
- A store that is over its budget loads 512 KiB more of blobs for pinned rows, and then waits for a checkpoint or eviction (`BlobLoadLimit`).
- The evictor frees the value of an unchanged pinned row with at least 512 bytes of blobs. The row keeps its number and is loaded again on demand.

A limit on the bytes of all pinned rows was rejected: the rows of one stalled sink task would hold it, and block the other tasks' rows.

**Test.** `MemoryBudgetTest.pinnedWideRowsLoadWithinTheBudgetWhileOtherPinsAreNeverReleased`, and `reproductions/sql/latest-text-reload-heap`.

**Cost.** A burst of wide rows reaches its sink at the pace of checkpoints, and a row may be loaded twice. While a store is full, a read of such a row waits too.
