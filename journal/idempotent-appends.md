# Appending rows without transactions

Release 0.5.0 has this design. [It was removed](early-transactions.md) with its model and tests, because its last two holes cannot be closed.

## The problem

At 3 million events a second on [large machines](three-million-events.md), the p99 over HTTP was 500 ms, but that in the topics 1.4 to 2 s, and 5.5 s in the burst. The brokers used a third of their cores,
and their hosts stole 2 to 56%, so each hop between them was slow. A commit has four replication rounds in series: adding the partition, the rows, preparing the commit, and the marker. They involve up to
six brokers. A row waits for the previous commit and then for its own, so it can take eight rounds of the slowest one.

## The options

| Option | Rounds for the slowest row, by arithmetic | Verdict |
| --- | --- | --- |
| Transactions | 8 | Kept for topics with fewer than 32 partitions, whose behaviour all older tests cover |
| Write the rows with `acks=1`, since the marker follows them in the log, and open the next transaction early | About 5 | Not built. It needs no new rule, but keeps every broker and all of their load. |
| Two producers in turns | 6 | Not built. It doubles the transactions. |
| A transaction only to fence, then idempotent appends | 2, on three brokers | Chosen. [Two](transaction-markers.md) earlier [reviews](sink-bursts.md) had put it off. |

## The rules

Batches were not atomic before, and each initialization already read back the marker of an empty transaction. That marker raises the producer's epoch in the partition, so the leader refuses a predecessor's
append. What was missing were the cases in which a successor writes no such marker. `AppendWindow` excludes them, in place of storing producer ids.

| Case | Rule |
| --- | --- |
| An empty partition gets no marker. | A task with an empty partition uses transactions. |
| A claim's acquisition only raised the coordinator's epoch. | It commits an empty transaction too. |
| Kafka expires an id without transactions, and assigns a new producer id. | Appends end 30 minutes after the last transaction. |
| Kafka assigns a new producer id at the last epoch. | No appends above epoch 30,000, which leaves room for 900 failed fences. |
| A successor marks with the first usable transactional id. | No appends with a replacement id. |
| Kafka 4.0 addresses a topic by name, and an append cannot be aborted. | Appends need a transaction whose response had the topic's id. |
| A crash between two record batches would leave rows without input positions. | Each record batch ends with them. |

`specs/appends.pml` checks the first two and the read-back. `IdempotentAppendIT` checks those two, the recreated topic and the positions on a real broker. The simulation replaces the whole connector, so it checks none of them. It checks the sink task on a writer whose appends are visible at once, partial or late.

## Two holes in the first version

The first version (a180eeab) only documented these. Each needs Kafka to lose data while a predecessor still has rows to write.

**The transaction log loses the id.** The successor then has another producer id, and its marker fences nobody.

| Option | Verdict |
| --- | --- |
| Compare all rows after foreign offsets | The topic would end up right, but a version could fall first. |
| Write the successor's first rows with the old producer id and a higher epoch | It needs no permission, but the fence would follow the scan, so a version could repeat. |
| Write a marker for every other producer id in the partition (`ForeignProducerFence`) | Chosen. It needs `Alter` on the cluster, so a writer without that permission never appends. |

That marker has the epoch 30,001, so it is written once. If Kafka later returns that producer id to a writer, the writer has to raise its epoch that far, one request at a time.

**A partition loses the successor's marker with its tail.** That takes a restart of its broker or an unclean election. So an append uses only a connection that is older than the writer's last
successful write, and only while the leader epoch is the same (`AppendRoute`). Otherwise the writer uses a transaction, which the coordinator fences.

`IdempotentAppendIT` and the model have both cases. Two combinations are not excluded. In one, the permission is revoked between the predecessor's start and the loss of its id. In the other, an operator forces an unclean election
and the old leader returns without a restart, all while one request is paused or under way.

## The measurement

`bin/braid-benchmark burst --rate 3000 --burst-rate 10000 --warm-up 10s --steady 8s --burst 4s --replication-round 100ms --result-partitions 32 --parallelism 32`, on four cores. Every run was exact.

| Version, in the order of the runs | Steady p50 / p99 / max, ms | Burst p50 / p99 / max, ms |
| --- | --- | --- |
| Appends (a180eeab), on five brokers in place of three | 347 / 680 / 876 | 278 / 513 / 653 |
| Transactions | 1,249 / 1,939 / 2,340 | 1,273 / 1,838 / 1,985 |
| Appends | 246 / 456 / 631 | 232 / 366 / 422 |
| Transactions | 1,165 / 1,936 / 2,231 | |
| Appends | 229 / 388 / 474 | |
| Transactions | 1,160 / 1,885 / 2,141 | |
| Appends | 220 / 382 / 480 | |

The last four runs paused a broker in place of the burst. The rounds of 100 ms are artificial, so the gain on a fast Kafka is smaller.

In the run with 40,000 tasks on real machines, the topics' median was about 90 ms above that over HTTP, where it had been about 300. Their p99 was 0.9 to 1.5 s in the intervals without a lost machine, and 2.2 and 3.0 s
in the first ten seconds. Those two runs differ in much else.
