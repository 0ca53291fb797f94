# One record batch in each transaction, and transactions that open early

## The problem

[Appends without transactions](idempotent-appends.md) had two holes. In both, a partition has no marker that fences the predecessor, and a delayed request of that writer arrives. A consumer can then get a lower version.
`LargeTopicWriterIT` holds such a request in a proxy, removes the marker or the transactional id from the broker's files, and delivers it. Release 0.5.0 accepted it in both cases.

It also accepted a third, which nobody had listed: **the second record batch of an ordinary transaction.** The leader asks the coordinator only about a batch that does not continue an open transaction of the same epoch
(`UnifiedLog.maybeStartTransactionVerification`, in Kafka 4.0.0 and 4.4.0). If a log has lost the abort marker, the transaction is open again, and the successor's next commit exposes the late batch.

## The options

A produce request names no leader epoch. So a leader whose log has returned to the state before the fence can refuse a request only by asking the coordinator.

| Option | Rounds until a row is visible | Verdict |
| --- | --- | --- |
| Appends, and a successor that waits until all replicas have its marker | 1 | Not built. A lost broker would stop every failover, and a replica can still lose its tail. |
| Appends with a timestamp that the broker refuses after a second | 1 | Not built. It depends on clocks and on a topic setting, and falsifies the timestamps. |
| One transaction stays open at the coordinator, and the sink writes a marker after each batch itself | 1 | Built, and removed. It is the commit "Commit result rows with the sink's own markers". |
| The same, with a new epoch for each batch | 1 | Not built. The four rounds of the coordinator's log still limit the cycle, and it needs `Alter`. |
| Two transactional ids in turns | 2 | Not built. It gains only while a round takes over half of the commit interval, and doubles each fence. |
| Plain transactions | 4, and 1 before the next | Kept for topics with under 32 partitions |
| `acks=1` for the rows, and the next transaction opened during the interval | 2 | Chosen |

I first took the third option for a complete fix, and it passed the tests of both known holes. But its batches share an epoch, so a log that ends between a batch and its marker accepts the next batch unverified.
No sequence number can tell that log from the whole one, because a marker of the same epoch changes none. `late-batches.pml` finds this, as the mutation `OWN_MARKER`. **Only a new epoch for each batch is safe, and only the coordinator gives one.**

Rows with `acks=1` can be lost in a clean election, while the coordinator still writes their marker to the new leader. So a commit succeeds only if its marker is read in the leader epoch of the upload.

Every request of the chosen design exists in Kafka 4.0.0, and needs only the documented permissions, with which `SecuredKafkaIT` runs it. `LargeTopicWriterIT` has also passed once on a broker of 4.0.0, which CI does not have.

## The cost

`bin/braid-benchmark burst --workers 1 --rate 500 --burst-rate 1000 --warm-up 12s --steady 8s --burst 1s --replication-round 100ms --result-partitions 32 --parallelism 8`, with all JVMs at `-XX:TieredStopAtLevel=1`
on three cores of a busy machine. The versions ran in turns, and every run was exact. The last two runs of the third seed were disturbed: their brokers needed a third more CPU time.

| Version | Steady p50 / p99 in ms, for three seeds | Brokers' cores |
| --- | --- | --- |
| Appends (0.5.0) | 228 / 366, 237 / 556, 239 / 393 | 1.1 |
| Plain transactions | 1,781 / 3,949, 1,687 / 6,026, 1,641 / 3,877 | 1.5 to 1.6 |
| `acks=1` and early opening, which were not measured apart | 539 / 805, 537 / 792, 863 / 1,505 | 1.1 to 1.6 |

**So the fix doubles the delay on a Kafka with slow rounds,** where plain transactions would multiply it by seven. The rounds of 100 ms are artificial.

Two pilots on real machines, with 296 workers at 3M events/s and one run each, show the same. They also differ in other commits and in their faults, and both were exact.

| Version | HTTP p99 | Topics, p50 / p99 / max in ms | P3 in the topics |
| --- | --- | --- | --- |
| Appends (58830442) | 479 ms | 288 / 1,225 / 3,720 and 316 / 1,532 / 3,562, with a p99 of 560 to 870 in normal periods | Failed for the first rows, and while one broker's network was slowed on purpose |
| Transactions (70aa5d25) | 501 ms | 375 / 1,824 / 4,330 and 376 / 1,546 / 5,575 | **Failed 154 times,** nearly all on two to four of 20 timed sink tasks, one of them for two minutes |

In the second, the 24 brokers with 4 cores were 61% busy, and a plain write with `acks=all` itself took 640 ms at the p90 and 2,360 at the p99. In the first pilot they took 398 and 2,546 ms, so the brokers alone may not explain the difference.

There are further costs, by arithmetic:

- A row depends on the three replicas of its transactional id too, so a slow or lost broker delays about twice as many sink tasks.
- Each write adds three records to the transaction log and a marker to the partition.
- A successor must first abort the open transaction, which takes three more rounds.
- A partition takes one batch in four or five rounds. A backlog's transaction had up to 16 MB, so its rate on a slow Kafka falls by about half with LZ4, and to a quarter without. That was not measured.

## The first rows

On 296 workers, the first rows of a new job took 1.4 s at the median and up to 2.4 s, while reads took at most 0.6 s. Empty partitions got no marker at the start, so the first commit was the first use of
the brokers' markers and of their connections for those. A sink task of a large topic now writes that marker, and a topic that has only markers counts as unused. The gain was not measured before the next large run.
