# A merge of wide rows gets 503 for good

**Found by.** An independent test of the merge at one owner.

**How it showed.** On heaps of 256 MiB, a merge of 10,000 windows of 5.8 KB always got 503. Release 0.5.0 answered in 0.3 s, with a row that could be no prefix.

**Cause.** `OwnedRows.mergeWindows` needed the whole range in memory in one call, and pinned nothing. The first rows were evicted before the last had loaded.
An oversized range that was not in memory got 503 in place of 400 for the same reason.

**Fix.** After such a call, the owner keeps a `PiecewiseMerge` with up to 16 pieces, and adds each row to its piece as it loads. A change of a merged window discards that piece, so the
result still has the values of one moment. Up to 32 windows that have changed stay out of the pieces, and are read with the answer.

- Pinning the range would let one read take more than the `state` area.
- Starting again after each change would never end for a range whose newest window gets events.
- Merging each delta into the partial result does not work for split keys, whose slots are replaced.

**Test.** `MergedReadScheduleTest`.

**Cost.** While an owner has such merges, it compares each changed key with up to 16 prefixes. A range in which more than 32 windows keep changing faster than a piece loads still gets 503, until they stop.
