# One record with many deltas failed its source for good

**Found by.** An independent test.

**How it showed.** One record erased 10,000 items in three views, on workers of 256 MiB. The source failed with "the updates of one record exceed 10066329 bytes", and so did every repair.
A record with 10,000 distinct elements did the same in a dozen views, and one with a long key in a dozen hopping views.

**Cause.** A batch cannot end inside a record, so the source failed when one record's deltas exceeded the `decoding` area. The limits of a record apply to each view, and an erasure has five or nine copies.

**Fix.** The failure is gone. Beyond that size, `BatchBuilder` skips the deltas of further views, and discards the sections of all their receivers. Those then count as behind, and the
backfill derives the batch again (R3). A piece always includes the view of one waiting receiver, so each pass makes progress, and holds at most the limit plus one view's deltas.
Which views a batch defers depends on the heap, but no result does.

Sharing the copies of an erasure in the combiner would only have doubled the number of views, since the batch and the packets still need them. A rejection would depend on the job's other views, and would lose the erasure.

**Test.** `UnnestBatchTest.viewBeyondTheOverrunLimitIsLeftToABatchThatRequiresIt` and `HoppingBacklogIT.recordWhoseDeltasExceedTheLimitIsCountedInEveryView`.

**Cost.** Such a record is evaluated up to once for each view. A job in which most records are that large now falls behind, where it used to fail with the cause.
