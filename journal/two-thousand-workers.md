# 2,000 workers on real machines

## The question

Do P1 to P5 hold with 2,000 real workers and 40,000 tasks at 3M events/s, through a burst and a lost machine every 30 s? [Smaller runs](three-million-events.md) had that load and those tasks, but at most 358 workers.
Only this size has 2,000 peers for each source worker, and the real heartbeats of 2,000 JVMs. Stubs on one machine apply no deltas and have no tunnels.

The cluster has 256 machines with 1,786 cores. More machines would start more slowly, and delay their first packets to each peer. Fewer cores would saturate whenever a host steals most of a machine's time.

## The run, on c1cef70b

[The manual](../docs/scale-runs.md#the-large-run) has the command, and [performance](../docs/performance.md#scale) the figures. It cost 616 core-hours, of which 151 went to starting the machines and copying the build.
Seeding 39 GB took 35 s, and the job's start 18 s. **P1, P2, P4 and P5 passed, and P3 failed.** The verifiers compared 796M rows with 1.91 billion events. No black-box recorder ran.

| Role | Median cores of the JVMs | Of the tunnel's two processes | Median and highest stolen time, from 100 to 280 s |
| --- | --- | --- | --- |
| 13 workers with owners | 1.04 | 0.47 | 3 and 59% |
| Source worker | 0.80 | 0.74 | 5 and 53% |
| Coordinator | 0.62 | 1.10 | 5 and 6% |
| Broker | 0.72 | 0.55 | 5 and 66% |

A coordinator's busiest thread peaked at 43% during the load. One of its tunnel's processes took 0.7 to 0.86 cores, so **2,000 workers are close to that machine's limit.**

1,955 tasks restarted after faults. Ten planned moves happened during the load, and 557 after it, when rebalancing filled the replacements. The check excused all of them, because those tasks were lost later or ended on a replacement.
The source buffers grew for 340 s, to 726 MB, before backups let them shrink. The store's requests doubled for about a minute at 350 s and at 610 s.

### Why P3 failed

Of the 200 probes above 2.3 s, including those on the faults' paths, 129 came from source 89, at 300 to 350 s and at 430 to 460 s. The four other sources of its worker had eight.

- In the second period, the host stole 60% of that worker's time. In the first it stole almost none, and the source lagged by up to 160,000 offsets.
- Two brokers lost 60% of their time during the burst. So I suspect that one of them led partition 89, and served its fetches late. The partitions' leaders were not recorded, so **this is not confirmed.**
- Most of the others passed a source worker from which the host stole 44 to 60%, although it needed only a quarter of its cores. One thread carries all of its 2,000 connections.
- Owners' machines were almost no cause, unlike [with 16 workers each](three-million-events.md#the-third-run-the-store-alone).

### What the measurement got wrong

**The probes did not keep their rate.** Their producer reserved 256 KB for each of 200 partitions from a buffer of 32 MB, so one slow broker blocked all partitions. From 90 s on it fell behind, by up to 209 s, and wrote only 65 probes a second in the burst.
A delay counts from the probe's own acknowledgement, so each is valid. But slow periods have too few samples, and the last 75,000 probes ran after the load. Without those, the p99 over HTTP is 626 ms, with the faults' paths.
The tracked keys were as late, so fewer of their events met the faults than planned. The driver's own host also stole 60 to 77% from 35 to 60 s. Probes now have batches of 4 KB, which has not run on a cluster.

The hot key's figure reached 70 s. A round of its probes arrives only once all later rounds have too, and Kafka acknowledged some of them slowly. So that figure is only an upper bound, and **the hot key's freshness at this size is unknown.**

Kafka took 6M events/s of the burst, where 24 brokers had taken 9.3M an hour earlier. Its slowest broker decides, because a producer's buffer fills with that broker's batches.

## What remains

- A source whose broker or machine is slow for half a minute delays its partition by up to 11 s, and nothing moves it. Fetching from a follower, or from a second worker, would avoid both causes.
- Two of the lost rack's five machines were revoked only after 2.1 and 3.8 s, where the others took 1.4. The cause is not known.
- The p99 misses 500 ms, by 113 ms over HTTP and by up to 788 in the topic. A flush takes up to 250 of those.
- An idle worker takes 0.07 cores on these machines.
- State was 1 MB a task. Backups, restores and cold reads of 750 MB a task have not run at this size.
