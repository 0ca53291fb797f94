# A type name in an object stopped a partition

**Found by.** An independent test.

**How it showed.** A schema with `{"type": "shop.Money"}` was refused by a source, by `braid schemas` and by `braid run`.

**Cause.** Apache Avro 1.12.2 has dropped that form, which registries still accept.

**Fix.** `WrappedTypeNames` rewrites it before parsing. A schema without such a name reaches the parser unchanged.

**Test.** `WriterSchemaTest.typeNameMayBeWrappedInAnObject`.

**Cost.** Each schema is parsed once more as JSON.
