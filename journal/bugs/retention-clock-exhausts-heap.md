# A view's retention clock retained whole fetch responses

**Found by.** An independent tester (a model).

**How it showed.** With a retention, a backlog in 600 partitions exhausted a heap of 256 MiB, as did one record of 6 MB in each of 64.
So did 60 filters with `REPLACE` on records of 600 KB in 16 partitions.

**Cause.** Each partition decodes event times with a decoder of its own, which the [fix for rare fields](sparse-columns-exhaust-heap.md) had
missed. Every decoder's buffers for unescaped and computed text also kept their largest size.

**Fix.** `EventTimeDecoder` clears its values after each record. Clearing now also drops those buffers if they exceed 4 KiB.

**Test.** `RecordReleaseTest`, and `retention-clock-exhausts-heap` and `text-buffers-exhaust-heap` in `reproductions/connectors`.

**Cost.** A run of records with over 4 KiB of escaped text in one record allocates that buffer again.
