# The copies of one record's batch ended a worker

**Found by.** CI, where `HoppingBacklogIT.recordWhoseDeltasExceedTheLimitIsCountedInEveryView` lost a worker. It had passed four full runs before.

**How it showed.** A job has 64 hopping views, each record has almost 1 MiB of deltas for each, and the heaps have 256 MiB. Of three clusters that ran this side by side, two lost a worker
to an `OutOfMemoryError` at the first submission. The job still counted exactly, on the other worker.

**Cause.** [An earlier fix](record-deltas-fail-source.md) let a record overrun its batch by the whole `decoding` area, as if the batch were the only copy. Three heap dumps showed what a batch of 12 MiB really took:

| Structure | MiB, in whole regions of G1 |
| --- | --- |
| Each view's buffer of entries, which it kept | 25 |
| The builder's buffer of sections, which it kept | 22 |
| The batch | 13 |
| A growing buffer for the batch without its deferred views | 16 |
| That batch | 13 |

The live reader and a piece of the backfill each had a builder, so the test ran within a few MiB of the heap's end, and the timing of the collections decided.

**Fix.** The views share one buffer of entries. A builder drops its buffer of sections after an overrun. `DeltaBatch.retainSections` allocates its result once. The overrun is a third of the area, and at least 4 MiB.
The same three clusters then ran 18 submissions without an error or a full collection.

**Test.** `UnnestBatchTest.builderKeepsNoCopyOfABatchThatOneRecordHasOverrun`, and the unchanged test above.

**Cost.** With heaps of 512 MiB, views are left to a backfill from 7.7 MiB of deltas in one record on, in place of 23 MiB.

**Lesson.** A test that passes says nothing about its margin. The workers' GC logs do: the clusters that failed had up to 53 full collections.
