# Detecting and placing a silent rack

## The problem

In a rack loss among 60 workers with 750 MB a task (b6ee4b15), nine of the rack's 15 workers were revoked after about 1.1 s, five after 1.8 s and one after 3.6 s.
Every recovering task waits for the last lost source. That source was placed last, beside eight restoring owners and a sink on two cores, and published after 6.4 s.

## Why the timeouts had grown

1.8 s is the [timeout](../docs/coordination.md#a-silent-worker) of a contended worker, and 3.6 s that of a starved one. The rack went silent during a burst, on machines that lost about 12% of their time to
their hosts, and three workers of that run were relieved for over 50%. This is inferred from the values, without the heartbeats of that run. New tasks or long gaps could have given similar values.

An [earlier rule](slow-sources.md#the-late-revocations) shortens the remaining timeouts once most of the rack has been revoked. It has two gaps. It does nothing while most of the rack is contended, as it can be in a burst. In a [later run](rack-loss-with-real-state.md) with that rule, nine of the 15 took 1.8 s.
And it acts only after the first write, so the late workers' tasks get no early successors, and are placed after all others have chosen.

## Options for the timeout

| Option | Result |
| --- | --- |
| Once three quarters of a rack are silent, those share the shortest of their timeouts | Built and dropped. `SilentWorkerTest` has two dead and two starved workers in a rack of five, and the starved ones were revoked. |
| A wholly silent rack gets 1.05 s, whatever its workers have reported | Not built. It would gain 0.75 s in the last row below. But a rack can be the virtual machines of one host, which stall together, and all of them would be revoked. |
| A wholly silent rack shares the shortest of its workers' timeouts, from its last heartbeat | Chosen. It acts only when a worker of the rack is suspected anyway, and any heartbeat from the rack ends it. The earlier rule stays for a rack that is lost in part. |

These are simulated milliseconds from the silence until every task can publish, with 60 workers, three coordinators, 30 ms of store latency and three seeds. The tasks need no time to restore.

| Regular, contended and starved workers of the rack | Before (ceb0a38e) | After |
| --- | --- | --- |
| 15, 0, 0 | 1,090, 1,100, 1,080 | 1,090, 1,100, 1,080 |
| 9, 5, 1, as in the first run | 1,120, 1,130, 1,140 | 1,090, 1,100, 1,080 |
| 5, 8, 2 | 1,770, 1,780, 1,850 | 1,070, 1,080, 1,080 |
| 1, 4, 10 | 3,550, 3,570, 3,580 | 1,070, 1,080, 1,070 |
| 0, 13, 2 | 1,800, 1,840, 1,880 | 1,800, 1,840, 1,820 |

So the earlier rule had already removed most of the first run's delay. The cost of the new one is in a whole rack that returns after 1.05 to 3.6 s. Its regular workers were revoked before too, and now the others are as well.

A second plan of early successors also ignored the first, and chose some of the same workers. In `SilentWorkerTest`, 16 tasks of two workers that fail 450 ms apart went to 12 workers, and now go to 16.

## Options for a recovering source or sink

| Option | Result |
| --- | --- |
| Its worker takes no restores | Not built. With four survivors and three lost sources, one worker would download everything. |
| Its worker takes fewer restores of any size | Built and dropped. In `RackLossTest`, whose tasks have no state, the survivors' gains differed by 27 tasks in place of 4. That imbalance lasts, and small restores do not. |
| Its worker takes fewer downloads beyond 256 MB, so that the others get at most a third more | Chosen. Sinks are placed right after the sources. |

`TaskPlacerTest` loses one of four racks, with 750 MB an owner.

| Workers | Lost sources and sinks | Restores beside each, before | Owners beside each, after | Most restores on any worker, before | After |
| --- | --- | --- | --- | --- | --- |
| 60 | 6 | 6 | 0 | 7 | 8 |
| 24 | 6 | 6 or 7 | 2 | 8 | 10 |
| 12 | 4 | 6 or 7 | 4 | 8 | 10 |

The cost is in the last column: the last download ends later by that ratio, if a worker is its limit. The gain in time was not measured on real machines.
A source that is lost in a later write goes to the worker with the fewest restores. If no earlier write had a source or sink, every worker can have many by then. For a silent rack, one plan avoids that.

## A lost source on a worker without one

In the [later run](rack-loss-with-real-state.md), one lost source went to a worker that had a source, and ran 2.9 s after its placement. Three went to workers without one, and took 3.5, 3.9 and 5.2 s. On the slowest, the compilers used 0.45 cores.
So such a worker now counts as 0.7 times as fast, which is the ratio of those times. That is one run with four sources, and the change itself was not timed. The factor is above a half, so a second lost source prefers a cold
worker to an equally busy one that restores the first. The cost is that a healthy source shares its worker with a backfill, and that the worker has two sources until rebalancing moves one.

## Sinks and their owners' racks

A sink that is lost with one of its owners reads its topic back to that owner's checkpoint. Below 256 workers, owners are not grouped, so a sink has owners in nearly every rack and cannot avoid them.
In a larger cluster, a sink now prefers another rack at a job's start and when it moves. The even spread of sinks at a start, and that of restores, come first.

| Equal workers | Racks | Sinks | In a rack of one of their owners, before | After |
| --- | --- | --- | --- | --- |
| 300 | 20 | 64 | 35 | 0 |
| 2,000 | 133 | 500 | 34 | 0 |

A lost or rebalanced owner does not avoid its sink's rack, and neither does a rebalanced sink or one that starts before its view's owners.

## The time of a placement

Revoking and placing a rack among 2,000 workers, with 40,000 tasks, took these milliseconds of CPU time in twelve alternating runs on a busy machine. Each was the first rack of a JVM that had placed the job.

| | Least | Median | Most |
| --- | --- | --- | --- |
| Before | 107 | 142 | 165 |
| After | 106 | 139 | 187 |

`stub-cluster --warm-up 15s` had only three cores, and called every such phase saturated. So its figures neither show nor refute the goal of 200 ms. From the kill to the last placement, it took 204 and 375 ms before, and 231, 298 and 310 ms after.

## What was left

- **A rack without a regular worker** is still revoked after 1.8 s, or after 3.6 s if all of its workers are starved.
- **A healthy worker was revoked after 1.05 s of silence** in the control run. No history predicts a worker's first stall, and a longer timeout would delay every recovery.
- **Rebalancing moved the lost rack's state a second time.** The survivors have a third more tasks until the replacements take their share, and in production every task has the same size. So any choice of tasks moves as many bytes.
