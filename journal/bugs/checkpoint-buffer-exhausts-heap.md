# A checkpoint's buffer of all changed sketches ended workers

**Found by.** An independent tester (a model).

**How it showed.** `APPROX_COUNT_DISTINCT` over 1,440 hopping windows of 50 sellers exhausted a heap of 512 MiB in `RowBatch.encodeRun`.

**Cause.** The budget covers three copies of a blob that changes during a checkpoint: the table's, the snapshot's and the segment's. `encodeRun` made a
fourth, in one contiguous array of all changed rows.

**Fix.** It sorts the row numbers first, and encodes one row at a time into the segments. The stored bytes are the same.

**Test.** `RowBatchTest.encodingARunCopiesItsBlobsOnlyOnce`, and `reproductions/sql/hopping-distinct-heap`.

**Cost.** Encoding in hash order has more cache misses for narrow rows, on a background thread. That was not measured.
