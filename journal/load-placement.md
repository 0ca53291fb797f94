# Placement by measured load

## The problem

Placement counted tasks. A hot partition's source weighed as much as an idle sink, and a slow machine got as many tasks as a fast one. A lost
worker's tasks went to an empty worker first, which is usually a JVM that has compiled nothing. A move waited until every task of its job ran, so one
failed task blocked a drain, and among 40,000 tasks a move would rarely have started at all.

## What is measured

| Question | Chosen | Rejected |
| --- | --- | --- |
| A task's CPU time | Its calls are timed on the monotonic clock, and scaled to the CPU time of the loops and of the process. | The thread's CPU clock, which is a system call for each message |
| A worker's utilization | The higher of its cores' use and its busiest loop's, including the wait for a core | The cores alone, which hides one saturated loop on a large machine |
| A core's speed | The best time of a small zlib compression in the last 10 minutes | A Java loop, which measures the JIT in a new JVM |
| Where it is kept | In each coordinator's memory, from a report every 3 s | The stored state, or every heartbeat |

The coordinator computes each worker's load from the *current* placement and the tasks' last costs. So a task that has just moved counts on its new worker
before that has reported it, and two failures in a row do not choose the same worker.

The reporting thread took 0.0005 cores in a loaded worker. With 2,000 workers and 39,600 tasks in one JVM on a busy machine, a report had 297 bytes, and
one from every worker cost 26 to 49 ms of CPU to encode, decode and record. Revoking and placing a rack of 315 tasks took 165 ms of CPU the first time, and
then 44 to 67 ms. Its tasks went to 315 different workers. Comparing every worker for each of a starting job's 40,000 tasks would take too long for a thread
that also grants leases, so those are still spread by counts, with heaps.

## Uneven workers and a hot partition

```sh
bin/braid-benchmark freshness --engine-cores 4 --worker-cores 0-1,2,3,3 --workload keyed --celebrity-share 0.5 \
  --rate 300000 --warm-up 110s --steady 20s --window 15s --faults kill-worker --seed 1
```

One worker has two cores, one has one, and two share a core. One partition has over half of the events. The machine was an idle virtual one with 8 cores. The runs
alternated, with seeds 1 to 3. "Counts" is the same build without load reports, and that build did not yet relieve starved workers. Every run was exact.

| Placement | Steady p99, HTTP | Steady p99, topic | Worst event on the path after the kill, HTTP | Cores of the killed worker |
| --- | --- | --- | --- | --- |
| Counts | 41,707 ms | 41,952 ms | 24,974 ms | Shared |
| Counts | 3,546 ms | 4,046 ms | 800 ms | Shared |
| Counts | 4,235 ms | 6,024 ms | 11,335 ms | 1 |
| Load | 53 ms | 149 ms | 8,878 ms | 2 |
| Load | 126 ms | 226 ms | 349 ms | Shared |
| Load | 318 ms | 512 ms | 2,082 ms | 1 |

The steady figures show the relief of overloaded workers alone: it moved 4 to 8 of the 32 tasks, sources first. One run of the earlier placer had a steady p99 of
10,174 ms. The kills are not comparable, because the benchmark kills whichever worker owns the hottest key. In the first run by load that left two cores for a job that
uses 2.2. All cores had the same speed, so only unit tests cover that factor.

## What failed

- **The tasks' time alone understated a lack of CPU.** The two workers on one core reported 70% while their keys were seconds late, so nothing moved. Their
  loops also wait for a core between the tasks' calls. Linux's `schedstat` showed 19% running and 73% waiting, so that counter is now included.
- **Equal cores differed by 45% in speed,** and the least busy worker often looked slowest. With a tolerance of 25%, it was passed over as a target. The
  tolerance is now a factor of 1.5, and smaller differences show only in the measured load.
- **Heaviest first is wrong for sources.** On 30 machines, with placement by counts, every recovering owner waited for the slowest source. That took 2.5 s on a machine
  with 55% CPU and 18% stolen time, against 0.5 s elsewhere. Lost sources now choose first, and foreign load counts against a target. It sets no limit, or nothing could
  move among workers on one busy host.
- **Idle workers are not the fastest.** On 30 machines a cut moved 246 tasks. Six workers that earlier faults had emptied got 21 to 32 each, and ran at 100% CPU, while
  the others got 7 or 8. The last source ran after 4.2 s on one of those six, against 0.5 to 1.9 s on the busy workers. Headroom now counts only up to 50%,
  and a lost source avoids nearly empty workers.
- **The moves off an impaired worker waited for a held partial task,** like all others. Failover seed 1000700266 kept a starved owner for 13 s that way. They now wait only
  for a source that serves no replays.

## The bound on a handover

A worker could stop a task by itself when its last checkpoint takes too long. But the usual cause is a store outage, during which no next epoch can be stored,
so a healthy task would stay down. The coordinator therefore stores a further phase, `FORCED_STOP`. That write shows that the store is up. The
next epoch still waits for the report of the stop, so R6 is unchanged.

## `workers-added-and-drained` with seed 7301

| Build and machine | P3 | Worst event without a fault | Worst off the path during the moves |
| --- | --- | --- | --- |
| f62751a, 4 cores of a machine at a load of 8 to 10 for each of them | Fails | 3,543 ms | 695 ms |
| With placement by load, the same cores at a load of 17 | Fails | 2,944 ms | 871 ms |
| With placement by load, 8 idle cores | Passes | 752 ms | 382 ms |

The moves were not the cause. The late events fell into the scenario's initial load of 1.2 million keys, a minute before the first move, when the cores were
saturated. On f62751a all three workers also ran their warm-up while the topic was latest, but reads were already late 6 s before that began.
