# Fetch responses above their request's limit were allocated without a bound

**Found by.** An independent tester (a model).

**How it showed.** Two jobs that read uncompressed records of 15.8 MB, in 48 partitions on 6 brokers, ended a worker of 256 MiB.

**Cause.** A fetch reserves at most 1 MB for a partition, but Kafka returns a whole batch. The reservation was corrected only after the
response had arrived, and each broker has up to 8 connections for fetches.

**Fix.** The client checks a response's size prefix before it allocates the buffer. A response above 2 MiB that exceeds its request's limit by more than 1 MiB
needs a `FetchBudget.LargeTransfer`. It gets one if it fits the `fetches` area, or if its jobs hold no other large response. Otherwise the
client closes the connection. The readers retry in requests with a quarter as many readers, until the partition with the large batch is alone.
That one then waits for its transfer before it sends the request.

Three rules keep readers from stalling each other. A large transfer is in no account, so it delays no ordinary fetch. A job gets a second
transfer from another broker if the first lasts 500 ms. An idle reader discards its large response after 500 ms if another one waits.

**Rejected designs.** Waiting at the socket would occupy connections that other jobs need. Reserving the size of the last response does
not cover the first fetches, which all start together.

**Test.** `SharedFetchIT.jobAcceptsOneLargeResponseAtATimeAndBlocksNoOtherReader`, `FetchBudgetTest`, and `reproductions/connectors/large-records-exhaust-heap`.

**Cost.** Topics with Kafka's default `max.message.bytes` are not affected. Each refusal costs a new connection, and its readers a further
round trip. In a full area, a job transfers its large batches one at a time, and two slow brokers together delay those of the other brokers.

## What remains

Each job can hold one or two large responses beyond the area, so about ten such jobs can fill a heap of 256 MiB, by calculation.
One limit for all jobs would let a job that reads its batch slowly stall the others.
