# A row that the broker's compression enlarged blocked its sink task

An independent tester (a model) found it.

**How it showed:** A result topic had `compression.type=snappy` and `max.message.bytes=10000`. After an incompressible batch of 9,997 bytes, no other key was written,
and the status advised a limit of 9,997.

**Cause:** The broker checks the limit again after its compression. The writer took every refusal for a lowered limit, and sent the same batch again.
A full batch of several rows had the same fault.

**Fix:** After a refusal by a topic with a codec, `BatchSizeLimit` reserves a sixtieth of the batch and 64 bytes until the topic's settings change. Batches are split at that size,
larger rows are left out, and the advised limit includes the margin. A permanent margin would have left out compressible rows that Kafka accepts today.

**Tests:** `ResultWriterIT.sizeLimitExcludesARowThatTheBrokersCompressionHasEnlarged` for four codecs, `splitsABatchThatTheBrokersCompressionHasEnlarged`,
and `reproductions/connectors/recompressed-row-blocks-sink`.

**Cost:** One transaction fails first, and its error still names the uncompressed size. While the margin applies, a compressible row within it is left out and reported too.
