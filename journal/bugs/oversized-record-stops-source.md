# One oversized compressed record stopped its partition

**Found by.** The developers (models).

**How it showed.** A record of 40 MB, which gzip shrinks below Kafka's limit, made its source fail until `repair --accept-loss`. One of 17 MB was rejected, as documented.

**Cause.** `RecordCursor` decompressed each record whole, and refused one above a sixteenth of the heap.

**Fix.** For input records above 16 MiB, the cursor skips the key, the headers and all of the value after 16 MiB and one byte. The decoder rejects such a
value by its length, so the outcome does not depend on the heap (R1). A small value with a huge key or header is counted. A submission's sample no
longer fails on such a record either.

**Test.** `FetchedRecordsTest.skipsTheExcessOfAnOversizedKeyValueOrHeader`, `RepairIT.oversizedCompressedRecordIsRejectedWithoutARepair`, and
`reproductions/known/oversized-record`. `RepairIT.gapOfAnUnreadableBatchCoversOnlyThatBatch` relied on the bug, and now uses a batch with a wrong checksum.

**Cost.** The skipped bytes are decompressed on the source's event loop.

A result row above the topic's `max.message.bytes` was [a separate bug](oversized-row-stops-sink.md).
