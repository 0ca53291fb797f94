# A merge of wide rows gets 503 for good

**Found by.** An independent test of the merge at one owner.

**How it showed.** On heaps of 256 MiB, a merge of 10,000 windows of 5.8 KB always got 503. Release 0.5.0 answered in 0.3 s, with a row that could be no prefix.

**Cause.** From the code: `OwnedRows.mergeWindows` needs the whole range in memory in one call, and pins nothing. The first rows are evicted before the last have loaded.

**Not fixed.** The merge at one owner stays, because a wrong row is worse than none. The fix to try merges in pieces, and starts again if a merged window changes meanwhile. It has no test yet.
