# Rare optional fields retained whole fetch responses

**Found by.** An independent tester (a model).

**How it showed.** A backlog with 60 rare columns in 16 partitions exhausted a heap of 512 MiB.

**Cause.** Each column's value refers to the array of the response in which it last occurred, also after the fetch budget has released that.

**Fix.** `BatchBuilder` clears the values of all columns and expressions after each run of records.

**Test.** `BatchBuilderTest.columnThatLaterRecordsLackRetainsNoFetchResponse`, and `reproductions/connectors/sparse-columns-exhaust-heap`.

**Cost.** About as much as one more record for each run of records.
