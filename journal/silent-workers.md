# Revoking a silent worker sooner

## The problem

A worker that was paused, cut off or without power delayed its keys by 2.0 to 3.2 s, against goals of 1.4 s over HTTP and 1.6 s in the topic.
The timeout was a fixed 1.8 s, and two writes, the load and the whole replay came after it.

## The floor of each phase

| Phase | Floor | Before | Now |
| --- | --- | --- | --- |
| Detection | The lease of 900 ms | 1,800 to 1,950 ms, checked at each heartbeat interval | 1,050 ms, on a deadline |
| Revocation and fence | One write and one round trip | Two writes | One write and a notice |
| Checkpoint | One LIST after the fence (R6) | LIST, GET, LIST | One LIST |
| A source's replay | Nothing, since it needs only Kafka | Everything since its checkpoint | What it has not read in the 450 to 600 ms before |
| An owner's replay | Its deltas since its checkpoint | The same | The same, for a shorter outage |

## The timeout

It is one heartbeat interval longer than the lease. The last heartbeats of a rack's workers are up to that far apart, and a worker counts as a
candidate for tasks until its lease ends. With 900 ms, the first worker's tasks could go to the second. It also leaves a worker 900 ms of stall in the worst phase.

| Option | Why not |
| --- | --- |
| A fixed 1.05 s | Starved workers have longer gaps (below). |
| A multiple of the gaps' standard deviation, as in a phi accrual detector | Nearly all gaps are 150 ms, and the rare stalls that matter hardly move a deviation. |
| The longest recent gap, with a half-life | Chosen. The factor of 2 and the half-life of 60 s are judgements, not fitted. |

History cannot predict a first stall, so two events that precede one also extend the timeout: new tasks, and a report of starvation. The first keeps one
failure from causing the next. It applies only from the worker's next heartbeat on, or tasks that were placed on a dead worker would delay its detection.

A coordinator notices its own pause only from 1 s on. With the new timeout, a shorter freeze of a machine that runs all nodes would have made it
suspect every worker. So its own stalls no longer count as silence.

## Early successors

| Option | Why not |
| --- | --- |
| Revoke after 450 ms, and let the successors wait for the lease | Every stall of 300 ms would cost a failover. |
| Store a standby for each task, and use the existing preload | Two writes and two updates of every worker for each stall, just when the cluster is busy. A preload does not replay. |
| Let the next epoch subscribe early | A source serves only a task's newest subscription, so a worker that returned would get no more deltas. The mutation `r6-early-load-subscribes` shows that. |
| A message that asks a worker to load the next epoch without subscribing | Chosen. |

The revocation then places each task on the event loop that has its load, and the epoch continues with it like any load from before the fence. A change of the job
in between, such as a stored rule switch, discards it. No plan is made while more than half of the workers are late, and the time of a plan
moves with the worker's timeout, so an overload causes little extra work.

Replaying owners early too would need a second subscription for each edge. That was not built.

## The second write

A session is fenced once a majority has confirmed its revocation, whether or not that is stored, which is what `specs/leases.pml` checks. So each
coordinator that knows it tells the waiting workers. With 30 ms of store latency in the simulation, that saves those 30 ms. On real processes its gain alone was not timed.

That write had a second effect, which nobody had written down: a successor started only with a cluster state from after the fence. With a notice it can
lack a partition that was added meanwhile. Its predecessor lacks that partition too, but could still publish its split events from a partial task's
rows. The successor had no marker for them, and answered that the key was absent (`AddedPartitionScheduleTest`). A state version in the notice would
not suffice, since the coordinator's own copy can be old. But a partial task that knows the partition also knows the earlier revocation. So it now
closes its edges to superseded owners before it sends a row after a partition was added, or on a new subscription.

## What each change gains

These ran alternately on a virtual machine with 8 cores, which the broker and the driver shared. It could not sustain 500,000 events/s, and even at 200,000 it was
nearly saturated, with a steady p99 of 63 to 149 ms over HTTP. Every run was exact. The last column also has other work of that hour, on placement and class caches.

```
bin/braid-benchmark freshness --rate 200000 --warm-up 45s --steady 5s --window 4s --sellers 200000 --faults pause-worker
```

| Worst event, ms | Before (e926a88) | The timeout and the notice (8c7c426) | And early successors |
| --- | --- | --- | --- |
| HTTP | 2,381, 2,602, 2,622 | 1,722, 1,349, 1,865 | 1,180, 1,478, 1,473 |
| Topic | 2,855, 3,404, 2,980 | 2,238, 2,146, 2,307 | 1,565, 1,907, 2,143 |

## Thirty minutes without a fault

Six workers, three coordinators, the broker and `braid load --rate 20000 --sellers 20000` shared 4 cores of one virtual machine. Those were 61% busy on average, and the host
stole another 14% of their time, in the worst minute 27%. No worker was revoked. The counts were not checked.

| Gaps | All | Over 0.2 s | Over 0.3 s | Over 0.45 s | Over 0.6 s | Over 0.75 s |
| --- | --- | --- | --- | --- | --- | --- |
| At each coordinator | About 71,800 | 45, 43, 62 | 14, 8, 14 | 11, 6, 11 | 2, 2, 5 | 0 |

Every gap over 0.3 s came in the first two minutes. From then on, each minute's sample showed a timeout of 1,050 ms for all workers. The heartbeats crossed no real network.

## Starved workers

Twenty workers, three coordinators and the broker shared 2 cores of a busy machine, twice. The second run ended with four minutes of input at twice the rate that
those cores could produce. No worker was revoked for silence. One was revoked in the second run because the starved broker had not answered its probe.

| Gaps at one coordinator | All | Over 0.3 s | Over 0.6 s | Over 0.9 s | Over 1.05 s | Over 1.35 s |
| --- | --- | --- | --- | --- | --- | --- |
| First run | 30,081 | 287 | 28 | 17 | 17 | 0 |
| Second run | 47,562 | 411 | 47 | 12 | 3 | 0 |

All gaps over 0.75 s came while the JVMs or the job started, and none under the input. The histogram includes the coordinator's own stalls.

## A fault that the seeds found

In seed 72000682 a worker began an early load and was then paused, while the old epoch compacted and deleted what it had loaded. The adopted load missed a
segment, which ended the epoch and cost a second. Any load from before the fence could fail like that. It is now discarded and repeated after the fence.
