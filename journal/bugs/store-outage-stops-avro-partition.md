# An outage of the store stops a partition at a schema that the job has stored

**Found by.** An independent test.

**How it showed.** The store was paused, and a partition got an id that the job had used on another worker. It waited for the whole outage.

**Cause.** Each event loop read an id from the store at its first record, and forgot it with its last source.

**Fix.** Only a part. A worker's loops now share [one cache](avro-schemas-exhaust-heap.md), which outlives their sources. An id that is new to the worker still waits.

Taking it from the registry is wrong, because the stored schema may differ (R1). A periodic listing would cost every worker requests for each job, and still miss an id that was stored just before the outage, as in this test.
A fix needs a message by which sources pass stored schemas to each other. It was not built.

**Test.** `AvroScheduleTest.schemaThatAnotherWorkerHasStoredIsUsedDuringAnOutageOfTheStore` is an expected failure.

**Cost.** None.
