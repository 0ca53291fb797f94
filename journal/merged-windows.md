# The last five minutes, merged at read time

## Problem

Sellers want the last five minutes of 100,000 items, refreshed every two seconds, in steps of five seconds. As a hopping view that is 60 updates
for each event, and [panes](panes.md) help only when few keys are busy. A tumbling view keeps up, but a client then had to fetch 6 million windows for
each refresh and add them itself, which is impossible for an average, a distinct count or a percentile.

## Options

| Option | Outcome |
| --- | --- |
| Route all windows of a key to one owner | Not built. A read would need one owner, but stored views would have to move, and a hot seller's history would stay on one task. |
| Read each window as a key, and merge on the worker that asks | Not built. [Plain batches](reads.md) cost about 2.4 µs a key, so 3 million windows a second need 7 cores. |
| Send each owner the windows that it has, and let it merge them | Chosen. With 8 owners, a key takes 8 entries in place of 60. With many more owners than windows it becomes the second option. |

A subset of windows takes the position of a key in `ReadRouter`, so retries, probes and memory limits are those of other reads. Its message type is new,
so the packets of other reads are unchanged.

## What the merge must not do

- An unavailable or expired window fails the key. Skipping it would lower the total, and a reader would see a version fall.
- An absent window counts for `complete_through`, because its owner may lag.
- An owner never merges a user-defined aggregate across windows. Such a merge can throw or exceed the size limit, and a failure in an owner stops the task.
  A read would then have stopped a job. The worker that asks merges those, and answers 400.
- A batch of 10,000 keys has up to 600,000 subsets, which do not fit a small heap. It is read in slices of about 2 MiB. A slice waits at least 100 ms for a dead
  owner, so later slices skip the keys of an owner that has answered nothing by the timeout.

## Measurements

`scripts/benchmark-merged-windows`: three workers with one event loop each, 8 owners, 6 million events of history and 20,000 events/s. Kafka, the load and the
client shared the same four cores, on a machine with a load average of 40 to 90 on 32 cores. Each row is one run with three periods of 10 s, and every run was exact.

| Version | Batches of 1,000, p50 | p99 | Workers' cores | Cores while one key is read |
| --- | --- | --- | --- | --- |
| Each window through the code of a point read | 64, 44, 3,410 ms (with a profiler attached) | 244, 99, 4,252 ms | 2.5, 2.5, 2.8 | 0.7 |
| Prefetched, and one expiry check for a subset | 62, 34, 23 ms | 373, 225, 77 ms | 2.5, 2.4, 2.3 | 0.7 |

I expected 0.6 cores for the reads. In the first version's profile, cache misses in the row table were 38% of the samples, and parsing the window out of the key
four times was 12%. The second version addresses both, and they were not measured apart. Its gain is within the noise of that machine.

A second run of that version, at a load average of about 60, had a p50 of 33, 25 and 34 ms, a p99 of 115, 112 and 78 ms, and 2.3 cores in each period.
So a window costs about 0.55 µs, which is three times my estimate. That version was not profiled.

## One owner for all windows of a key

The chosen design [broke P5](bugs/merged-row-is-no-prefix.md), because its owners answer with different cursors.

| Option | Outcome |
| --- | --- |
| Read twice, and accept equal versions once every owner's `complete_through` has passed the first read | Not built. It is exact, but takes seconds, and never ends for a key that keeps getting events in two windows. |
| Let the owners agree on a cut | Not built. A combined delta cannot be divided, so every source would have to end a batch for each read. |
| Give the keys a header, as a distributed view does | Not built. It adds bytes to each row, and a key that is only a window has no prefix. |
| Pass the view to the router, and hash the key without its window | Chosen for new tumbling views. Stored keys and result records do not change. |

The owner now merges the whole range in one call, also for user-defined aggregates, whose failure it returns as a result. That replaces the rule above, by which only the worker that asks merged those.
Routing needs the view's plan, and the simulation found that a loop could be asked for a view that its placement lacked. Such a read now waits.

I had feared that a hot seller would overload its one owner. The test was a backlog of 4 million events, half of them for one seller, on 8 owners and two workers with one event loop each. With windows of 2 ms,
a window lasts about one block, which is too short for a split to help. All processes shared four cores of a busy machine, the versions alternated, and the hot seller's merged count was the same in every run.

| Windows | Routing | Seconds to catch up | Workers' CPU seconds | Median merged read of the hot seller, in ms |
| --- | --- | --- | --- | --- |
| 50 ms, 120 in a read | Whole key | 3.5, 4.0, 4.6 | 5.7, 4.7, 5.2 | 3.3, 2.9, 2.9 |
| | Without the window | 3.3, 4.6, 4.5 | 5.5, 5.6, 5.7 | 2.0, 2.7, 1.1 |
| 2 ms, 3,000 in a read | Whole key | 3.4, 4.5, 4.7 | 5.6, 5.6, 5.2 | 3.5, 3.8, 3.8 |
| | Without the window | 3.5, 4.7, 4.3 | 5.8, 5.3, 5.5 | 3.3, 4.0, 1.9 |

The ingest differs by no more than the runs do. A source combines a key's events for each window, and the current window always had one owner. Larger clusters were not measured.
