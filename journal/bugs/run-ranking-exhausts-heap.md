# `braid run` kept the ranked rows of all windows in memory

**Found by.** An independent test.

**How it showed.** Two weeks of one-minute windows with `LIMIT 100` ended with an `OutOfMemoryError` on a heap of 256 MiB.

**Cause.** `RankingPrinter` kept a `BestRows` for each window until the end, outside the limit at which views spill.

**Fix.** The rankings share a limit of a fifth of the heap. Beyond it, their lines go to files that are sorted by window and rank (`RankedLineFiles`), and a merge
prints each window's first lines. Sorting the whole view again by window would have reused `SpillFiles`, but writes every row once more for each ranking.

**Test.** `RowPrinterIT.rankedRowsOfManyWindowsFitASmallHeap` has the small heap. `LocalRunTest.eachWindowHasItsFirstRowsWithAnyMemoryBudget` covers the merges.

**Cost.** A row is formatted when it enters a window's first rows, even if a later row displaces it.
