# `braid run` failed on a large Avro block, and on a deeply nested record

**Found by.** An independent test.

**How it showed.** A file of 120 MB with one block, as Polars writes it, exhausted a heap of 256 MiB. With `deflate` it was called damaged. So was a block with one record that nests 239 levels.

**Cause.** Each thread held a whole block up to three times. The search for a record's end applied the limits that should only reject that record.

**Fix.** `AvroCodec` decompresses a block as a stream, and `AvroRecordReader` cuts records from a buffer of 64 KiB that grows with the largest record. A threshold on the compressed size would not do, since 120 MB had shrunk to a fraction of a megabyte.
If a value fails the limits, `AvroCursor.skipExcessiveValue` finds its end without recursion, and the evaluator rejects it.

**Test.** `AvroRecordReaderTest` and `RunCommandTest.avroRecordWithExcessiveNestingIsRejected`.

**Cost.** A block above 2 MiB keeps the other threads from reading the file. A record above 32 MiB is an error, where it used to be rejected. Snappy is now decompressed in Java, because the native library cannot stream this format.
A first window of 64 KiB refused a valid copy from further back, as an independent test showed. It is now the block, up to 8 MiB.
