# Result topics in a burst

## The problem

On [64 machines](many-machines.md), a burst made the result topics 14 to 26 s late while the sinks had CPU time to spare. Four limits were found in the code:

1. A partition has one batch of 1 MB in flight, and a follower fetches 1 MiB of a partition in each round. That is about 7,000 uncompressed rows.
2. A transaction ended at the task's equal share of the `sinks` area, although owners hardly use theirs. With 20 tasks and a heap of 512 MiB, that is under 2 MB.
3. A frame that missed the linger of 10 ms got a transaction of its own. Its owner then stayed out of phase, so a task committed back to back, and each frame first waited for another group's commit.
4. The default number of result partitions ignored both the input and a given parallelism. With 2,400 owners and 34 partitions, each owner fed 17 sink tasks.

## The options

| Option | Verdict |
| --- | --- |
| LZ4 in the sink, if the topic has `compression.type=lz4`, which new topics get | Chosen. A batch holds up to 4 MB of rows, and the broker stores it as it is. |
| LZ4 under `compression.type=producer` too | Not built. An upgrade would break the consumers of existing topics that have no LZ4 library. |
| LZ4 only for large batches | Not built. Such consumers would then fail only in a burst. |
| Several batches of a partition in flight | Not built. The followers' fetch size limits a partition in the same way. |
| A transaction borrows free memory | Chosen, up to a quarter of the area, which counts twice. Without free memory it keeps its share. |
| One commit in each interval | Chosen for jobs with many sink tasks, and after a commit that took longer than the interval (`CommitSchedule`). A frame that misses the linger can delay its owner's rows by a second cycle, so small jobs on a fast Kafka keep their schedule. |
| One result partition for four input partitions, and a divisor of the parallelism | Chosen. The input partitions are all that a submission knows about the peak rate. The gain was not measured. |
| Encode the next transaction during a commit | Not built. Aligned owners send their next frames only after the commit, so there is nothing to encode unless a round exceeds a transaction. |
| A transaction only to fence, and idempotent writes | Not built. It would replace about five replication rounds by one, but needs a new rule, a model and tests of lost markers. |

## The measurement

`bin/braid-benchmark burst --warm-up 15s` sends 40,000 events/s, and then 133,000 for 15 s. Each view has one result partition with three replicas and a replication round of 50 ms.
Three brokers, two workers and the driver shared four nearly saturated cores. Every run was exact. The versions also differ by other commits of that hour.

| Version | Steady p50 / p99, ms | Burst p50 / p99 / max, ms | Rows a second in the burst | Transactions a second, steady |
| --- | --- | --- | --- | --- |
| Before, pair 1 | 1,380 / 2,747 | 2,119 / 3,922 / 4,658 | 65,000 | 5.5 |
| After, pair 1 | 705 / 1,562 | 1,092 / 2,662 / 3,184 | 77,000 | 4.2 |
| Before, pair 2 | 919 / 1,528 | 1,123 / 2,058 / 2,301 | 75,000 | 7.9 |
| After, pair 2 | 392 / 599 | 477 / 1,018 / 1,182 | 91,000 | 6.0 |
| Before, pair 3 | 932 / 1,440 | 1,090 / 1,809 / 2,221 | 76,000 | 7.7 |
| After, pair 3 | 387 / 675 | 429 / 751 / 1,073 | 93,000 | 6.5 |
| After, with `--compression producer` | 397 / 637 | 582 / 1,348 / 1,772 | 86,000 | 6.2 |

Pair 1 shared the cores with other work, and its brokers took up to two cores. The later runs had `LOCAL_KAFKA_JAVA_OPTIONS=-XX:TieredStopAtLevel=1`.

The last row separates the gains. The schedule and the borrowed memory give all of the steady gain, and LZ4 lowers the burst's worst delay by another third. Those first two were not measured apart.
The benchmark has two sink tasks, so it does not show the transactions of a large job. By arithmetic, 500 tasks commit about 3,000 times a second if a commit takes 30 ms.
