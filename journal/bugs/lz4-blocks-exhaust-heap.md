# LZ4 batches with large blocks filled a heap

**Found by:** An independent tester (a model), who saw a heap at 509 of 512 MiB.

**How it showed:** Four jobs read a backlog of 128 partitions whose LZ4 frames declared blocks of 4 MiB. The worker's live heap reached 164 of 256 MiB.

**Cause:** Kafka's decompressor allocates a buffer of the declared block size, and a reader holds it until the end of its batch. The fetch budget counts at most 256 KB for it.

**Fix:** `Lz4FrameStream` decompresses the frames that declare blocks above 64 KiB. It keeps only the last 64 KiB, since no match refers further back.
The same run then had 45 MiB. The frames of Kafka's Java producer still use Kafka's decompressor.

**Test:** `FetchedRecordsTest.requestsNoUnaccountedBlockBufferForLz4`, `Lz4FrameStreamTest`, and `reproductions/kafka/lz4-blocks-exhaust-heap`. A separate
comparison decoded 3,000 random frames of lz4-java, with all optional fields, without a difference.

**Cost:** Such frames of JSON decompress at about 550 MB/s on a core instead of 4,000 MB/s. Their own checksums are skipped, and the batch's checksum is still verified.

**Rejected design:** Counting the declared size would come after the fetches were admitted, and would delay small live batches.

**Not examined:** The budget uses the same estimate for zstd frames with large windows, and for Snappy batches without framing.
