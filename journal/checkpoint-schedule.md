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
Racks of their own would put most sources into two or three failure domains. Instead, only the receivers in a source's rack checkpoint by its offsets (`ReplayVolume`), from a million on.
Those checkpoints get half the rate of those by age, divided among the partitions by their input. By arithmetic, that partition's rack then checkpoints every 3 to 6 s, which leaves 2 to 5 million records.
`RecoveryWorkTest` checks who checkpoints. The time of such a recovery was not measured. With only a few racks the budget permits no such checkpoint.

In a run of 272 workers at 230,000 events/s, the fullest source worker's buffers peaked at 43 MB. At 3 million events/s on as many source workers and an interval of 53 s, that extrapolates to 1 GB, or a heap of 7 GB.
A smaller buffer first drops the deltas that receivers have saved once.

## Backups, compactions and deletions

That run made 300 to 450 store requests a second, but 1,000 to 1,300 from second 34 to 70. The timing and the count fit the first backups: about eight requests for each task, right after its second checkpoint.
They are now spread over 40 ms for each task of the job, up to the 10 minutes of the periodic ones. That was not run at this size.

`bin/braid-simulate-scale --workers 30 --sources 2 --tasks 1000 --rate 1000 --load-seconds 720 --no-failures` made a mean of 85 writes and deletions a second, and 244 in the busiest second.
It had 28,527 PUTs, 25,064 deletions, 4,510 copies and 3,117 conditional writes. Extrapolated to 750 checkpoints and 67 backups a second, that is about 2,200 writes, against a prefix's 3,500.
A job's start made one listing and one GET for each task at once, so 40,000 tasks exceed a prefix's 5,500 reads for about 15 s. Restores were not counted.

Views with a retention still checkpoint together when their windows expire.
