# Repeated lookup requests ended a worker

**Found by.** A developer (a model), who ran `reproductions/sql/hopping-distinct-heap` again after [its first fix](checkpoint-buffer-exhausts-heap.md).

**How it showed.** After about 75,000 events, a worker of 512 MiB exited with `OutOfMemoryError` in `RowLoader.requestRow`, in both of two runs.

**Cause.** Every delta for a pinned row that was not loaded queued that row again, while a step took only 1,024 entries. No account covered the queue.

**Fix.** A row is in the queue at most once.

**Test.** `MemoryBudgetTest.deltasForAPinnedRowLeaveNoBacklogOfLookupRequests`.

**Cost.** One bit for each row.

## What remains

The `state` area still peaks at 186 of 153 MiB in that script, and at 212 MiB in `sql/latest-text-reload-heap`. A frame is applied whole, and loads continue in
small amounts while the store is full. `MemoryBudgetTest.pinnedWideRowsNeverExceedTheMemoryArea` is the expected failure.
