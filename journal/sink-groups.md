# Placing the owners of one sink task together

## The problem

Owners were dealt to the workers in turn, so a worker's 20 owners fed about 20 sink tasks. Each such pair has its own packets for rows, notices and statuses.
On 272 workers it was worse: 2,400 owners and 34 result partitions have the common divisor 2, so every owner fed 17 sink tasks. The default number of partitions now divides the owners.

## Options

| Option | Result |
| --- | --- |
| Sort the result of the usual placement by group, as the prototype did | Not built. A job starts in batches that give each worker at most one task, so there is nothing to sort. |
| Give a lost worker's tasks to one empty worker | Not built. It keeps the groups, but one cold JVM would restore 20 tasks. |
| Prefer the group for up to two restores on a worker | Not built. It doubles the restores of those workers, while most others have none. |
| Ranges at the start, and the group only where a task restores alone | Chosen. Rebalancing collects the others on the replacement. |

## Figures

`TaskPlacerTest` counts the pairs of a worker and a sink task, for two views. Without groups their number is at most that of the owners.

| Owners' workers | Owners | At the start | After a lost rack | After its replacement | Most restores on a worker |
| --- | --- | --- | --- | --- | --- |
| 240 | 4,800 | 512 | 599 | 539 | 1 |
| 1,900 | 39,000 | 4,216 | 4,281 | 4,230 | 1 |

Stub workers exchange no rows with sinks, so the packets that this saves were not measured alone. The last batch of a job that resumes, of under 2,048 tasks, is placed like lost tasks, and so is grouped less well.

## Following the change

A receiver now skips a state write that leaves its senders' stage alone, and a worker updates its ring of neighbors in place of sorting it. Neither was measured alone.

## Placing a lost rack

Comparing 2,000 workers for each of 300 tasks is most of the time until a lost rack is placed. Nearly all of those workers are equally good, so an owner now compares its group and 32 others, and
all only if none of those is free. In one run each of `stub-cluster --warm-up 15s` on four unsaturated cores, 302 tasks were placed 218 ms after the kill before, and 126 ms after it now.
