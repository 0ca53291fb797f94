# A topic's schema history exhausted the workers' heaps

**Found by.** An independent test.

**How it showed.** About 130 versions of a table with 800 columns ended two workers with 512 MiB each.

**Cause.** Each event loop kept every schema for good, as the library's objects, which take ten times the text.

**Fix.** `AvroType` copies only what decoding needs, and equal types within a schema are one object. A worker has one `SchemaCache` of a fixed size, and a batch holds only the schemas of its own records. A decoder's bindings are bounded by bytes too.
The cache has no account in the `decoding` area, because accounts belong to jobs, and one more would lower every job's share.

**Test.** `SchemaCacheTest` and `WriterSchemaTest.optionalColumnsOfAWideTableShareTheirType`.

**Cost.** An evicted schema takes two reads of the store. Records that alternate among more schemas than fit are read slowly.
