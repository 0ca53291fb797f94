# A sink could not end its own transaction after Kafka had expired the id

**Found by** the developers (models).

**How it showed.** By reading the code. If a transaction lost its marker and the job was then stopped until its id expired, the result
partition stayed blocked.

**Cause.** A transaction coordinator writes markers only for the current producer id, and an expired id returns with a new one.

**Fix.** If an initialization finds a partition blocked, `HangingTransactions` lists its open transactions, then the unfinished ones of all
brokers, and then the open ones again. A transaction that is open both times, and unfinished nowhere, has lost its marker. The sink commits
it with `WriteTxnMarkers`, if it is [provably its own](sink-commits-foreign-transaction.md). It does not abort, because earlier releases confirmed rows without reading their marker.

**Test.** `TransactionLogLossIT`, case `ABSENT_WITH_RUNNING_WRITER`. `DegradedJobIT` shows that a live transaction of another producer is left alone.

**Cost.** The repair takes about 6 s.

**What remains.** Kafka accepts that request only with the permission `Alter` on the cluster, and has no other way to end such a
transaction. Without it the job stays `degraded` with `sink_blocked`, and the worker logs the refusal. It also stays so if the task has
restarted, because nothing stores its earlier producer ids. `TransactionLogLossIT.writerCommitsNoTransactionOfAnUnknownProducer` is expected to fail for that.
