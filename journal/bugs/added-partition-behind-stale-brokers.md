# `complete_through` passed the events of an added partition

**Found by** an independent tester (a model).

**How it showed.** The broker of the only partition lost Kafka's controller, and a partition was added on another broker. A row had 10 of
110 events, and a `complete_through` after all of them. `reproductions/kafka/added-partition-missing-from-complete-through` shows it on real
processes.

**Cause.** A source learned the partition count only from the replicas of known partitions, which answered from their old metadata.

**Fix.** The source of partition 0 also asks every other broker, before it accepts a time. The leader that has acknowledged a record knows
its partition. One source is enough, because a view's time is the lowest of its sources.

**Test.** `MisleadingBrokerTest.partitionThatOnlyAnotherBrokerKnowsIsCounted`.

**Cost.** Each of that source's offset requests takes one more round trip, with a small request to each other broker. A broker that has just
gone silent delays it by 200 ms.

**What remains.** The partition is missed for as long as that worker gets no timely answer from any broker with current metadata. Kafka
gives a client without further permissions no proof that metadata is current. Waiting for every broker would stop `complete_through` during
each broker failure.
