# 2,000 workers on real machines

## The question

Do P1 to P5 hold with 2,000 real workers and 40,000 tasks at 3M events/s, through a burst and a lost machine every 30 s? [Smaller runs](three-million-events.md) had that load and those tasks, but at most 358 workers.
Only this size has 2,000 peers for each source worker, and the real heartbeats of 2,000 JVMs. Stubs on one machine apply no deltas and have no tunnels.

The cluster has 256 machines with 1,786 cores. More machines would start more slowly, and delay their first packets to each peer. Fewer cores would saturate whenever a host steals most of a machine's time.

## The run, on c1cef70b

[The manual](../docs/scale-runs.md#the-large-run) has the command of a later shape, and [the second run](#the-second-run) compares the figures. It cost 616 core-hours, of which 151 went to starting the machines and copying the build.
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
[Its table](#where-its-time-went) has the phases and the causes.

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

### Where its time went

The shares are of the named machines' CPU time, in percent, from `scripts/scale-report`: computing / sending / disk wait / stolen by the host / idle. Sending is the kernel's time plus the network tunnel's.
For the job's start they cover the time until 90%, and otherwise the whole phase.

| Phase | Half | 90% | The last | The limit | The machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| An event until HTTP shows it, off the faults' paths | 324 ms | 459 ms † | p99 776 ms, worst 23.5 s | 40 ms (1) | Source workers 8 / 15 / 0 / 11 / 66. Owners 10 / 10 / 0 / 11 / 69. They wait for the next batch. | Slower machines: four source workers had 550 of the 612 probes above 2.3 s. The worst probe waited for the store. |
| The same in the two topics | 421 and 440 ms | 720 and 811 ms † | p99 1,680 and 2,033 ms, worst 9.2 s | 50 ms (2) | Brokers 10 / 20 / 0 / 16 / 54. Sinks wait for their transactions. | The same machines, which also run sinks, and probably slow brokers. |
| The p99 over HTTP, by the 40 source workers † | 543 ms | 937 ms | 2,609 ms | 70 ms (1) | The last one lost 59% to its host, for the whole run. | A slower machine. Without the worst four, the p99 of all probes is 558 ms. |
| All workers of a machine have joined, of 207 machines | 12.7 s | 15.9 s | 28.2 s | About 3 s (3) | Not measured apart. | Not known. |
| The job's tasks run, with 39 GB to restore | 15.9 s | 19.1 s | 31.2 s | 13.6 s (4) | Owners 39 / 13 / 0 / 10 / 39. They compile, and wait for the store. | Not known. One owner's machine was only 8% idle. |
| The 15 workers of a silent rack are replaced, with 40 MB a task | 2.3 s | 2.6 s | 2.7 s | 1.3 s (5) | Owners 14 / 12 / 0 / 11 / 63. They wait 1.4 s for the revocation, then for the store. | There is no tail. |
| Each lost worker is replaced, in the first 400 s (59) | 2.2 s | 5.8 s | 6.0 s | 1.3 s (5) | As in the first row. | Waiting for others: one machine was lost while a source worker was slow, and a recovery needs every source. |
| The same after 400 s (31) | 22 s | 46 s | 48 s | 1.3 s (5) | One of the 11 stores for tasks: 34 / - / 3 / 55 / 11, with its producer. | A fault of the store, which throttled. Nearly every worker has a task whose objects are on that server. |
| The producers have written the burst, of 6 | 15.2 s | 38.3 s | 38.3 s | 15 s | Source workers 10 / 16 / 0 / 9 / 66, at up to 8.8M events/s. | A slower machine: that same store's. Braid's lag stayed below 9,000 offsets. |

† These include the faults' paths.

1. This is an estimate. The network's round trip is 2 to 3 ms, and a fetch, the shuffle and a read take about 10 ms. But each batch is a packet to each of 2,000 workers. At one every 250 ms, a source worker's machine is 23% busy,
   so it could send one every 60 ms at most. An event waits half of that on average.
2. Two rounds of replication come on top, on idle brokers. Here one plain replicated write took 30 ms at the median, and 1,090 ms at the p99.
3. A restarted worker of a local cluster is ready after 2.1 s, and 13 share 8 cores.
4. That is 39 GB at 260 MB/s from each of 11 servers, the highest rate that they reached in this run. Without stored state it would be a few round trips.
5. The timeout for a silent worker is a choice, not hardware: it must outlast these machines' stalls. A restore's first round trips add some milliseconds.

**A typical event takes 8 times the limit, and mostly waits.** Of its 324 ms, 168 pass before the read that shows it begins, nearly all of them until the source's next batch. The read takes 146 ms, because it has about 300 keys,
passes [four rounds](thin-worker.md), and waits for its slowest owner.

**The CPU time is 47 times its limit.** The workers' JVMs took 180 cores, where 3M events/s need 3.8 on one machine. Idle, the same JVMs take 96 to 128. So most of the cost is for each worker and each pair of workers, not for events.

### What stood in the way

- **A slow source worker keeps its sources.** Its host took 56 to 68% of its time, and its round trips rose from 30 ms to 150 to 420. Braid [relieves a worker](stolen-time.md#decisions) of a large cluster only after 10 s of delays above 1 s,
  and never for stolen time alone. That rule was made for owners. One source worker was slow from before the load until its end, and had 220 late probes. Moving its five sources at the start would have removed those.
  The three others were slow for 10 to 20 s at a time, which a move would only shorten. Those need a second worker that reads the same partition. Neither is built: no budget was left to try one at this size, and a move without a fault counts against P4.
- **The batch interval.** Halving it would take about 60 ms off the median and 125 off the p99, and double the packets of the machines that already fail under stolen time. Fewer packets need fewer, larger workers, or relays.
- **A transaction waits for the slowest of up to six brokers.** The topic follows the owner by 242 ms at the median, and by 1,311 at the p99. [The sinks' journal](early-transactions.md) has the options.
- **A recovery needs the store.** With one server of eleven throttling, recoveries took ten times as long. The status called one such task `running` for 31 s before its new keys were readable.
