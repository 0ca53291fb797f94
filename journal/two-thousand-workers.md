# 2,000 workers on real machines

## The question

Do P1 to P5 hold with 2,000 real workers and 40,000 tasks at 3M events/s, through a burst and a lost machine every 30 s? [Smaller runs](three-million-events.md) had that load and those tasks, but at most 358 workers.
Only this size has 2,000 peers for each source worker, and the real heartbeats of 2,000 JVMs. Stubs on one machine apply no deltas and have no tunnels.

The cluster has 256 machines with 1,786 cores. More machines would start more slowly, and delay their first packets to each peer. Fewer cores would saturate whenever a host steals most of a machine's time.

## The run, on c1cef70b

[The manual](../docs/scale-runs.md#the-large-run) has the command, and [the second run](#the-second-run) compares the figures. It cost 616 core-hours, of which 151 went to starting the machines and copying the build.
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

| Fault | Tasks | Share of the events | Worst probe on its path, HTTP | All tasks run after |
| --- | --- | --- | --- | --- |
| A machine with 3 or 13 workers is killed, seven times | 64 to 264 | 0.1 to 0.7% | 1.4 s | 1.5 s |
| Such a machine goes silent, ten times | 62 to 269 | 0.1 to 0.7% | 3.0 s | 2.7 s |
| A rack with 40 MB a task goes silent | 306 | 0.9% | 4.3 s | 5.0 s |
| A source worker goes silent | 17 | 4.9% | 1.8 s | 2.6 s |
| A machine is cut off from the source workers | 71 | 0.2% | 3.0 s | 1.2 s after its revocation |
| A coordinator is killed | 0 | 0 | 0.9 s, of all probes | |
| A broker is killed | 0 | | 12.8 s, of all probes | |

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

### What remained

- A source whose broker or machine is slow for half a minute delays its partition by up to 11 s, and nothing moves it. Fetching from a follower, or from a second worker, would avoid both causes.
- Two of the lost rack's five machines were revoked only after 2.1 and 3.8 s, where the others took 1.4. The cause is not known.
- The p99 misses 500 ms, by 113 ms over HTTP and by up to 788 in the topic. A flush takes up to 250 of those.
- An idle worker takes 0.07 cores on these machines.
- State was 1 MB a task. Backups, restores and cold reads of 750 MB a task have not run at this size.

## The second run

Do the followers' fetches, the larger batches and the sinks without appends keep P3 at this size, now that [the probes keep their rate](three-million-events.md#the-fourth-run-a-slow-broker)? And where does the time go?
No smaller cluster has 2,000 peers for each source worker. The workers, the load and the faults are those of the first run. Kafka has 32 brokers with 8 cores in place of 28 with 4, two producers and two stores are gone, and a black-box recorder shares a store's machine.

It ran on c90fb625 with 1,910 cores, and cost 648 core-hours. **P1, P2, P4 and P5 passed, for the main job and for the recorder's. P3 failed, and more often than in the first run.** The verifiers compared 827M rows with 1.91 billion events.
[Where the time goes](where-the-time-goes.md) has the phases and the causes.

| Off the faults' paths | First run | Second run |
| --- | --- | --- |
| Timed rows that were over 2 s late | 184 of 640,000 | 753 of 630,000 |
| Median and p99 over HTTP | 295 and 613 ms | 324 and 776 ms |
| p99 in the topics | 1,288 and 1,110 ms | 1,680 and 2,033 ms |
| The burst, of 10M events/s | 6M | 8.8M |
| The probes' producer was behind by at most | 209 s | 10 s |
| The rack's tasks ran after | 5.0 s | 2.7 s |
| The job started in | 18 s | 31 s |

The two runs do not compare the code alone. The first lacked samples in its slow periods, and had other hosts. Its source workers lost a median of 5% of their time, and these 11% on average.

- **My guess of a slow broker explained at most part of the first run.** Fetches from followers worked in [the smaller run](three-million-events.md#the-fourth-run-a-slow-broker), but here the late probes followed four source workers' stolen time.
  The stub cluster had shown under 1.4 s with a worker stopped 60% of the time. It has no tunnel, and on these machines the tunnel loses its time too.
- Sending two batches in each write began 26 times on seven source workers, and did not keep them within 2 s. Its gain is unknown.
- All 15 workers of the rack were revoked after 1.4 s, where the first run took up to 3.8 s.
- **Sharing a machine between a producer and a store was a mistake.** That host stole 55% of its time from 345 s on, when backups also doubled the requests. The server throttled, and the recoveries after 400 s took up to 48 s.
  The first run had 15 servers for the tasks, and this one 11. The tasks' checkpoints stalled too, so the fullest source buffers grew to 1,047 MB.
- The recorder's job had 2,969 late events over HTTP and 11,864 in its topic, of 2.4 million. Its `complete_through` was up to 4.6 s old.
- The hottest seller's bound was 1.6 to 12 s in each fault's window, apart from the hold of its owner. Its events pass every source worker, so the slowest one decides.
