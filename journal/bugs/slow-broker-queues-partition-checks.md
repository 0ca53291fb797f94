# One slow broker made complete_through fall behind without bound

**Found by** an independent tester (a model).

**How it showed.** With eight jobs on a worker and a broker that answered after 150 ms, `complete_through` was 58 s old after a minute.
`reproductions/kafka/slow-broker-queues-partition-checks` shows it on real processes.

**Cause.** [The check for added partitions](added-partition-behind-stale-brokers.md) stopped waiting after 200 ms, but its requests stayed in the
broker's queue, and arrived faster than they left.

**Fix.** A topic has one such request in flight for each broker. Later callers share one further request, which is sent afterwards.

**Test.** `MisleadingBrokerTest.slowBrokerGetsOneRequestForAddedPartitionsAtATime`.

**Cost.** If several jobs read one topic, a check can take two round trips of its 200 ms.
