# When tasks checkpoint

## The problem

A receiver checkpointed when any cursor had advanced by 100,000 offsets. Cursors advance alike in all receivers, so one busy partition made all tasks write together, however few events
each got. For 40,000 tasks that would be 7,200 to 35,000 PUTs a second, and one S3 prefix takes 3,500 writes. Input after an idle minute also made all tasks write at once.

## The options

| Option | Verdict |
| --- | --- |
| Only a task's own deltas cause an early checkpoint | Not built. A small job's lost worker has sources and receivers, and would read up to 30 s of input again, in place of 1 s. |
| A fixed minimum interval of 20 s | Not built, for the same reason. |
| A hashed phase in offsets | Not built. It spreads nothing if the limit of one partition is reached after that of their sum, as with many partitions. |
| More random jitter | Not built. At an equal mean rate, the oldest checkpoint is older than with a fixed period. |
| A hashed phase in time, and a budget for the job | Chosen. |

`CheckpointBudget` lets offsets cause a round of checkpoints only after 10,000 events for each owner, so the rate follows the events. A job gets at most 750 checkpoints a second by age or offsets.
A checkpoint cost 2.7 writes in the old version's run below, with compactions and deletions, so that leaves room for backups. A task's own deltas are exempt, since they allow only one checkpoint for every 100,000.

`CheckpointSchedule` delays a checkpoint to the task's next tick. For an early one, the ticks' period is at most the time since the last checkpoint, so a replay is at most twice its budget.
A task that exceeds its budget within a second is not delayed, as before.

## The measurement

200 owners, one partition with 50,000 events/s, a loopback S3 mock, and 60 s after a warm-up of 30 s. One run each, at the same time on four busy cores. Both were exact.

| | Before | After |
| --- | --- | --- |
| Checkpoints a second for each task | 0.48 | 0.033 |
| PUTs a second for each task, with backups | 0.66 | 0.041 |
| The tasks' PUTs in the busiest second, without backups | 381 | 14, at a mean of 6.7 |

The new version's run was too short for its first compactions and deletions. In `CheckpointScheduleTest`, 39,000 tasks stay below 875 checkpoints in every second.

- The first runs showed 0.29 to 0.37 PUTs. The mock lacked `CopyObject`, so backups failed and were repeated every second, each time after new checkpoints.
- A successor that had loaded early checkpointed during its recovery. Its first interval now begins at its start.

## The cost

A recovery replays more: up to 30 s of deltas, and 53 s with 40,000 tasks. They come from the sources' buffers, which hold two intervals. If a source is lost together with a receiver, it must read that time again from
Kafka. By arithmetic, that is 40 million records for a partition with 750,000 events/s, and so over 10 s for that receiver's keys.
Sources of a large cluster should therefore have racks of their own. Placement does not ensure that yet.

Views with a retention still checkpoint together when their windows expire.
