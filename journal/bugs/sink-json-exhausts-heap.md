# The JSON of one frame ended a worker

**Found by.** An independent tester (a model).

**How it showed.** A view with 250 counters with long names exhausted a heap of 256 MiB on a backlog of 100,000 keys.

**Cause.** A sink checked a transaction's size only between frames, and one frame became 45 MB of JSON. All sink tasks of a worker could also encode a
transaction of the largest size before any of them counted.

**Fix.** A frame whose own records reach the limit continues in the next transaction, and is confirmed after the last one. After a failure in between,
the written part is like any committed, unconfirmed frame (R10). The limit is at most the task's share of the `sinks` area, but a frame is never split
below eight times its size limit. A first attempt without that minimum split ordinary frames when memory was short, which made `SinkCatchUpTest` miss its deadlines.

**Test.** `ResultEncoderTest.frameWhoseRecordsExceedTheLimitSpansSeveralTransactions`, and `reproductions/connectors/sink-json-expansion-exhausts-heap`.

**Cost.** A backlog needs more transactions on a small heap, or on a worker with many tasks.
