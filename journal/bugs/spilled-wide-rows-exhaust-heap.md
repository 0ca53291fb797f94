# A scan of spilled rows loaded them by count

**Found by.** An independent tester (a model).

**How it showed.** A client read narrow rows while a sink caught up on 90,000 rows of 8 KB. The `state` area reached over twice its limit, and the worker
exited in 4 of 12 runs.

**Cause.** The size of a scan's round comes from a moving average of the rows that were last read. Narrow reads raised it to 16,385 rows, which were all loaded.

**Fix.** The store [limits the loads of pinned rows in bytes](pinned-wide-rows-exhaust-heap.md), also where a scan completes a row from its page (`RunScan`).
The average now only sizes rounds.

**Test.** `MemoryBudgetTest.pinnedWideRowsLoadWithinTheBudgetWhileOtherPinsAreNeverReleased`, `MemoryBudgetTest.scanLoadsWideRowsWithinTheBudget`, and `reproductions/core/wide-row-burst`.

**Cost.** Rows that a full store does not complete from the page need a lookup each.
