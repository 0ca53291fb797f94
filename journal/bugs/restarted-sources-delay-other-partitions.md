# Restarted sources delayed the events of a healthy partition

**Found by:** An independent test of the [uncombined batches](../recovery-convoy.md).

**How it showed:** A view had 16 percentile sketches. When 16 sources returned from an outage of 40 s, the events of a 17th partition were 4.1 and 4.6 s late, against 0.8 s with combined batches. No row was wrong.

**Cause:** A restarted source sent one delta for each record, and its limit counted those deltas as if each were an addition of words. A delta with a blob makes the owner copy the row's sketches on its event loop.

**Fix:** Views with blobs stay combined. Limiting the range to the highest cursor would have kept the gain for them, but a source learns of the cursors only after it has built its batches.

**Test:** `UncombinedBatchTest.viewWithABlobStaysCombined`.

**Cost:** If a source is lost together with owners of such a view, it derives a part of a batch again for each cursor, as in release 0.5.0. The main job has no blobs.
