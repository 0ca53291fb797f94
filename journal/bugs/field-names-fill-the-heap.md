# Long field names in request bodies ended workers

**Found by.** An independent tester (a model).

**How it showed.** About 100 batch reads with unknown field names of 49,000 characters exhausted a heap of 512 MiB.

**Cause.** Jackson's factory keeps thousands of the names that its parsers have seen.

**Fix.** A field name may have 1,024 characters.

**Test.** `BatchGetTest.longFieldNameIsRefused`, and `reproductions/http/json-field-names`.

**Cost.** A longer name, which no route knows, gets 400 instead of being ignored.
