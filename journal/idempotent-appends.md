# Appending rows without transactions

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

`specs/appends.pml` checks the first two and the read-back. `IdempotentAppendIT` checks those two, the recreated topic and the positions on a real broker. The simulation replaces the whole connector, so it checks none of them.

## What it costs

Two faults of Kafka are now worse if a request of the predecessor is still under way:

- If the transaction log loses the id, the successor has another producer id, and its marker fences nobody. The late rows then stay until their keys change. The successor notices the foreign offsets, but does not compare all rows.
- If a partition loses the successor's marker with its tail, the late rows are accepted. The successor finds that loss and corrects them, but a consumer that had read the lost rows sees a lower version first.

## The measurement

`bin/braid-benchmark burst --rate 3000 --burst-rate 10000 --warm-up 10s --steady 8s --burst 4s --replication-round 100ms --result-partitions 32 --parallelism 32`, on four cores. Every run was exact.

| Version | Steady p50 / p99 / max, ms | Burst p50 / p99 / max, ms |
| --- | --- | --- |
| Transactions | 1,249 / 1,939 / 2,340 | 1,273 / 1,838 / 1,985 |
| Appends, on five brokers in place of three | 347 / 680 / 876 | 278 / 513 / 653 |
