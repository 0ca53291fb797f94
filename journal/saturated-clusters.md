# A slow cluster is no slow worker

## The problem

One run of 272 stub workers restarted 548 tasks without a fault. On 272 real workers, 55 were relieved for slow round trips. The [budget for moves](move-budget.md) limits
that to three in ten minutes, but those three are still moves without a fault, and they use up the budget that a really bad worker needs.

## Revocations

548 tasks are those of 30 workers, and 30 is the capacity of the revocation throttle: two racks. The throttle treated a stall of nearly all workers as the loss of two racks.
The original logs were gone, so that is inferred from the number and from these runs of `stub-cluster --workers 272 --parallelism 2400 --coordinators 3 --tls`:

| Run | Before | After |
| --- | --- | --- |
| The process of 255 stubs is stopped for 2.2 s | 32 workers revoked, 584 tasks restarted | None |
| No fault, on two cores that a build shared | 2,722, 0 and 0 tasks restarted | 0, 0 and 0 |

I had expected missed heartbeats in the bad run. But 200 of its 204 revocations were for a lapsed lease "while other workers had one": the 17 workers in other processes. Each revocation
added work, and the throttle's refill kept it going for a minute. So both kinds count as stalls, and more stalls than the throttle's capacity suspend those revocations. A stall that has ended
counts for 3.6 s more, or the last 30 workers to return would be revoked. A worker that dies during such a stall is noticed after 3.6 s, unless other workers report a partition.

## Reliefs

| Option | Result |
| --- | --- |
| Subtract the threads' lag from the round trip | Not built. On the real machines a tunnel shared the core, and its queue shows in no thread of the worker. |
| Use the load reports | Not built. They are smoothed over 10 s, and a relief takes 2.25 s. They also omit other processes if the worker has only some of the cores. |
| A flag for saturated cores in each heartbeat, and the cluster's recent peaks as the reference | Chosen |

Twelve real workers ran the main job at 5,000 events/s, four on each of three cores. Twenty busy processes moved to the next core every 8 s, for 48 s. Later one worker alone shared a core with 45 or 60 of them.

| | Before (one run) | After |
| --- | --- | --- |
| Moving load | 3 workers relieved for round trips of 215 to 295 ms, 32 new epochs among 120 tasks | None (one run) |
| One bad worker | Not relieved in 15 s, because the budget was spent | Three runs. Relieved after 9 s, and empty after 13 s. Revoked for its silence after 3 s. Relieved after 9 s, but not yet empty when that run ended at 15 s. |

My first attempt moved nothing in either build. The kernel schedules each session as one group, so 40 busy processes of one session took no more than one worker.

The price is that a saturated worker that goes silent is noticed after 1.8 s in place of 1.05, and its cut after 3 s in place of 1.5. A lossy worker that is also saturated keeps its tasks up to a round trip of 500 ms.

## On 272 real workers

With the rules above, 3 workers were relieved where 55 had been, and 73 tasks moved without a fault. P3 and P4 still failed. The changes in this table have run only in simulated time.

| Finding | Change |
| --- | --- |
| Of the 54 one-core machines with a sink, 49 were at least 97% busy. Of the 66 without one, 4 were, and their median was 65%. The source workers' machines had a median of 39%. In that run every owner still fed 17 sinks. | Sinks run on the large source workers. |
| Workers that used 0.19 cores counted as overloaded, because their loop waited for the core. Their sinks and owners moved, and the targets became the slowest machines. | In a large cluster, only a worker's own load causes such moves. |
| A source worker was relieved during the job's start, for round trips of 240 ms. | From 128 workers on, all need 500 ms. |
| Writes of the state took up to 25 s, and tasks that moved to replacements waited up to 6 s for theirs. | A slow write suspends rebalancing. |

The other two relieved workers had round trips of 2.7 s and a thread lag of 7 s, and were later revoked.
