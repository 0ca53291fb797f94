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

`bin/braid-benchmark burst` has the workload.
