# The UNNEST buffers of one record exhausted a worker's heap

**Found by.** An independent test.

**How it showed.** 48 views with 45 counters each unnested one array. A record of 20 KB with 10,000 elements ended two workers with 256 MiB.

**Cause.** Each view buffers a record's deltas until no row can fail. Its limit counts a word as 2 bytes, but the buffer holds 8, so 64 views could take 384 MB.

**Fix.** The views share 1 MiB of buffers. A view that exceeds its share only measures the remaining rows. If it accepts the record, a second pass over the array emits its deltas directly.
Storing varints would still have taken 64 MB or more.

**Test.** `UnnestLimitTest.manyRowsOfManyViewsAreCountedWithoutBeingBuffered` and `lateFailureOfAnUnbufferedViewEmitsNothing`.

**Cost.** The rows of such a record are evaluated twice.
