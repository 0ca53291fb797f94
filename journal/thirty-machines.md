# Failures on 30 machines

[Performance](../docs/performance.md#failures-on-30-machines) has the setup and the figures of runs 4 to 7. Pairs are the worst event in seconds, over HTTP / in the topic.
In every run all keys of the main job were exact, and the history passed P2. It passed P1 too, except for one check in run 7, which is described last.

| Run | Code | Events/s | Faults | P3 |
| --- | --- | --- | --- | --- |
| 1 | 5ca68de, before the work on failover | 45,000 to 330,000 | Ten workers isolated: 4.5 / 5.7. A kill in the burst: 1.1 / 2.9. | Fails when the load starts |
| 2 | The first versions of proofs of exit, cuts and placement | 45,000 | All eight. The cut of ten: 5.9 / 6.4. A kill that hit a sink: 0.8 / 2.4. The lossy worker: 9.3 / 1.1. | Fails when the load starts |
| 3 | 62044a4, before a rebase | 45,000 | Kill 0.7 / 1.0, pause 1.4 / 1.6, the cut of ten 5.9 / 6.7, lossy 6.7 / 1.7 | Fails in the cut of ten: 7 events, 2.6 s |
| 4 | bdf345f | 45,000 | All eight | Fails in the cut of ten: 504 events, 4.1 s |
| 5 | The same | 45,000 | All eight | Fails in the cut of ten: 44 events, 2.7 s |
| 6 | The same | 330,000 | All but the cut of ten. The cut of three lasted 33 s: 2.7 / 3.0. | Fails for about 40 s: 11,935 events, 4.8 s |
| 7 | The same | 330,000 | The cuts of three and of ten | Fails in the cut of ten: 2,499 events, 4.3 s |

The hot key's owner moves with each fault, and the faults were scheduled at the start of a run. So in runs 4 to 6 a fault hit its owner five times, and one of
its partial tasks ten times. The others were not aimed, but the hot seller is in every partition, so any lost source is on its path.

## The recovery of a third of the workers: not fixed

The cut is resolved in one write after 1.8 to 2.4 s. The 20 remaining workers then restore about 11 tasks each, and are saturated for 2 to 5 s.
Round trips between them then exceed the readers' timeout of 250 ms, so polls of healthy keys return `unavailable`. These are the threads of six workers in the
first 3 s of that recovery in run 5, in milliseconds:

| Threads | Running | Waiting for a core |
| --- | --- | --- |
| The two event loops | 850 to 1,100 | 1,870 to 2,540 |
| Compilers | 390 to 1,270 | 1,040 to 1,520 |
| Links and network | 740 to 970 | 1,230 to 2,400 |
| The machine's tunnel | 650 to 960 | |
| The Kafka client | 270 to 340 | 670 to 850 |
| The store's client | 100 to 190 | 720 to 1,270 |

So the loops wait twice as long as they run, and their time slices for recovering tasks cannot help. In run 2, six nearly empty workers had taken most of the
tasks. [Spreading them evenly](load-placement.md) did not shorten the recovery in run 3. Not tried: a higher priority for the loops, fewer packets, which
take a third of the busy time, and JDK 25 with its class cache.

In the burst of run 7 the topic took 16 s. Sinks were lost together with owners, which [makes them scan](sink-catch-up.md); that cause is not confirmed.

## Run 6: cause not confirmed

Events were late from the middle of the lossy fault until just after the next kill, and also between the two. The brokers' time in user code doubled
meanwhile, and the recorder's producer waited up to 1 s for acknowledgements. The main job's reads off the paths stayed within 0.3 s, so I suspect Kafka's
transactions, on which the history's input and all result topics depend.

## Mistakes of the setup

- **Kafka stalled when the load began** (runs 1 and 2). The first writes to 60 new partitions made the recorder's stock producers wait for up to 1.8 s, and the
  history's open transactions held back its partitions. Warming the brokers did not help in run 2. With their data in memory the stall was gone. That is an easier
  environment, chosen after a failure, and [a second reader](changed-checks.md) has reviewed it.
- **The clocks differed by more than the check allowed.** Runs 4 and 5 first failed P5: `complete_through` was 1 and 14 ms beyond the default tolerance of 50 ms.
  Between them I measured that the workers' clocks led the recorder's by 63 to 162 ms. Both histories pass with `--clock-error 170ms`, which runs 6 and 7 had from the start.
- **Run 4's log omitted the killed worker,** so the first check failed P4 for exactly that worker's three tasks. It passes with the corrected log. The following pause also stopped
  that worker's new process, which had no tasks.
- **The driver polled only the 2,000 oldest pending probes** (runs 1 to 3), so during a large fault the others looked late. It now polls all in turn.
- **The driver takes a fault's path from the job's last 100 planned moves.** Rebalancing displaced the lossy worker's moves, so its events count as off the path in the main job's
  report. The history does not have that limit.

## Run 7 failed a check of P1

Every row was exact, but one task did not run in the recorder's last sample. It was in a planned move back to a returned worker, and ran 143 ms after that move began.
The recorder should take its last sample only once no task is moving. I left the check and its verdict unchanged.
