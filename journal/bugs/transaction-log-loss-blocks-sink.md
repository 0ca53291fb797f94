# A sink never wrote again after Kafka's transaction log had lost its end

**Found by** an independent tester (a model).

**How it showed.** The only broker lost power, and its transaction log lost more than the result partition. The topic stayed at 1,443 of
2,881 events through restarts and repairs. `reproductions/kafka/broker-power-loss-blocks-sink` shows it on real processes.

**Cause.** Each commit raises the producer epoch, so the coordinator then has a lower epoch than the partition. The leader refuses the next
marker, and Kafka's coordinator gives up without completing the transaction. Every later `InitProducerId` gets `CONCURRENT_TRANSACTIONS`.

**Fix.** `ProducerInitializer` reads the epochs of the partitions with `DescribeProducers`, and raises its own above them before the first
marker. Each of those requests names the current epoch, so it cannot fence a successor.

That alone is not enough. If the log ends inside a transaction, Kafka sends the refused marker itself, and the id is stuck. The sink then
uses the id with the suffix `.1`, up to `.7`. No producer can write with a stuck id, so fencing still holds. An id counts as stuck only if a
leader reports the higher epoch, and the coordinator that this leader names then reports a pending marker with the lower one. A stuck id can
recover once the leader has forgotten its producer. So a sink that sees any other producer id in its partitions also fences all later ids
that exist. An open transaction of a stuck id is [ended separately](hanging-transaction-of-expired-id.md).

**Test.** `TransactionLogLossIT` cuts the log in each state of a transaction. `specs/markers.pml` does not model the loss of that log.

**Cost.** Each initialization takes one more request, and 0.5 s for each stuck id. With eight stuck ids, the sink fails with the cause.

**An idle predecessor.** Leaders forget a producer after a day without writes, so a predecessor on a later id could escape the fence. A sink now also
fences the later ids if its partitions know no producer at all. That costs seven lookups at the start of a new or idle sink.
`ResultWriterIT.fencesAPredecessorOnALaterIdThatNoLeaderKnows` tests it.
