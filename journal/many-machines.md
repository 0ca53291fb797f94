# 8 to 200 machines

`scripts/scale-run` ran on small virtual machines whose traffic went through tunnels, which use the machines' own cores.
Processors differ by up to a factor of 2. **Every figure is a single run**. Those before [the runs with TLS](#64-workers-again-with-tls) are on commit 87ede33 with no later engine change
except the one described below, so before TLS. Kafka had three replicas and LZ4 input, and MinIO one drive. One seller had 25% of the events.
Delays are p99 / maximum in ms, from 1,000 probes a second that each have a key of their own. The hot key was not timed.
A second job beside the main one recorded the history.

## A rehearsal on 8 workers

8 workers with 2 cores, 3 brokers, 375,000 events/s with a burst to 1.25M/s, a kill and a freeze. All 35.07M events were
exact in the topics. Over HTTP the path of the kill took 1,393 ms, and that of the freeze 2,908 ms. P1, P2, P4 and P5
passed. **P3 failed:** in the burst, rows were up to 4.1 s late in the topic. The producers fell 1.5 s behind too, so I
suspected the three brokers, and did not confirm it.

## 64 workers

64 workers with 2 cores, 20 brokers and 14 producers with 4, 3 coordinators with 2, MinIO and the driver with 8. 128
partitions, 408 tasks. Kafka's transaction log had one partition for each broker, a setting that was committed later.

```sh
scripts/scale-run run ... --partitions 128 --load 0:130:3000000,65:15:7000000 \
  --faults 35:kill:W1,50:freeze:W2,72:kill:W3 --measure-option=--warm-up=15s \
  --record-option=--batch-timeout=250ms --record-option=--parallelism=64 --record-option=--partitions=16
```

Both runs read 3M events/s through two lost machines, and a burst to 10M/s for 15 s with a third. The sampled lag was at most 690,000 offsets, and
was gone about 10 s after the burst. All 495,130,000 events and 17.8M keys were exact in the topics. P1, P2, P4 and P5 passed.
**P3 failed in both.**

| | Flush every 20 ms, as committed | Every 80 ms, not committed |
| --- | --- | --- |
| Packets a second from a worker | 11,300 | 3,900 |
| A worker's JVM at 3M/s, late in the run | 0.51 cores | 0.41 cores |
| HTTP outside the faults, with the burst's start | 627 / 17,537 | 236 / 11,110 |
| HTTP from 100 s to the end, worst 10 s | 2,468 / 6,655 | 210 / 688 |
| Kill at 3M/s, slowest on / off the path | 1,313 / 1,010 | 1,078 / 581 |
| Freeze at 3M/s, the same | 7,281 / 4,161 | 2,365 / 400 |
| Kill at 10M/s, the same | 15,988 / 15,284 | 6,413 / 10,734 |
| The second job's topic outside the faults | 1,034 / 3,793 | 1,361 / 3,219 |
| The main job's topics outside the faults | 11,610 / 23,574 | 10,195 / 18,421 |

The last row says little about Braid: the driver's readers were up to 517,000 and 984,000 rows behind.

My first guess for the stalls of seconds was packet loss. It was wrong: each machine had at most 21 retransmission timeouts. The
workers' machines spent more time in the kernel than in user code, so the number of packets was the likelier cause.
`Cadence` looks only at the number of receivers, and 264 of them gave 20 ms, although each flush goes to 128 loops.

The second run took the larger of that factor and one from the number of workers: a flush factor of `workers / 8` up to
8, and a notice factor of `workers / 16` up to 2, each plus a quarter and rounded down to a power of two. It also had restarted workers and
twice as many topic readers. A variant of that change was committed in 31747ed. In its run `complete_through` reached 2.0 s once. The stalls in the burst remained.

## Draining a backlog

64 workers read 160M events that were already in Kafka, exactly, three times. The best 2 s had 15.7M events/s on new JVMs, 23.9M on
warm ones, and 16.1M on new ones with the longer flush. Those sums miss the 3 to 6 workers that did not answer in time. The last events were read after about
27, 15 and 21 s, which is 6M to 11M/s overall: a few partitions lagged far behind the rest. Placement counts tasks, and
ignores a machine's speed.

With an idle job a worker used 0.12 cores and sent 1,075 packets a second, with its metrics read every 2 s. The goal is 0.02.

## 64 workers again, with TLS

Commit 9fd35a9, with 16 brokers, and the verifier on a machine of its own. The figures are in
[performance](../docs/performance.md#scale). This time every machine's CPU and threads were sampled, and the first of two bursts had no fault.
The stalls have two separate causes.

- **Over HTTP, the slowest machine.** In the first burst the median worker's machine was 68% busy. The slowest probes and most of the lag came from
  one at 91%, of which the hypervisor took 26 points for other guests. In the second the lag was on one at 95%. Collections paused for at most
  348 ms. The worst delay off the paths was 3.2 s where it had been 11, but the engine, the driver and the machines had all changed.
- **In the topic, the sinks.** I had blamed the driver's readers. But a reader of one partition still saw 1.5 to 2 s at 3M/s, and 26 s in a
  burst. The sinks wrote 71,000 rows/s on average, and two sampled ones sent hardly more segments in a burst, with CPU to spare. A partition has one batch of 1 MB in flight,
  which gives that rate if the brokers, 71 to 80% busy, need about 100 ms for a write. That time was not measured. More result partitions or
  compression should lift the limit. Neither was tried.

Drains of 150M events, first on 64 workers and then on fewer, so the small clusters had the warmest JVMs:

| Workers | Events/s from 30% to 80% of the input | Of linear | From the submission to the last event |
| --- | --- | --- | --- |
| 8 | 4.83M | | 36.9 s |
| 16 | 9.12M | 94% | 22.7 s |
| 32 | 13.45M | 70% | 16.0 s |
| 64 | 21.34M on new JVMs, then 21.93M | 55%, 57% | 23.1 s, 10.7 s |

The input was too small: on 64 workers the timed half lasts 3.4 s. The brokers stayed the same, and two partitions a worker let the
slowest machine decide. I do not know how much of the loss is Braid's.

## 200 machines: a failed rehearsal

Commit b5b4d66 before a rebase. 338 workers: **two on each of 153 machines with one core**, and 32 larger ones for the sources. 6,208 tasks were
submitted as soon as all workers had joined. The last ran after 330 s, when the load ended. All 53.3M events were exact, but rows were up to 197 s late, 77
healthy workers' sessions were revoked, and the watchdog ended 9 workers. The second job never started, so there is no history.

The small machines were 100% busy, a quarter of it stolen. Before the load they were at 66%. Four things made that worse:

| Finding | Change |
| --- | --- |
| The network loop read all ready sockets, then gave its inbox, which holds the writes, 10 ms. With 300 peers the writes fell over 30 s behind. | An inbox with a backlog gets as long as the sockets took. |
| The stuck workers were mostly those with a partial task. Its 512 owners repeated their subscriptions every 320 ms, each on its own timer. | In a large job retries share a worker's ticks, and back off to 640 or 1,440 ms. |
| 75 of the revocations were for Kafka probes that a starved worker did not complete in time. Each moved tasks to other starved workers. | **None.** A worker cannot tell its own starvation from a cut. |
| The S3 client's warm-up took half of the core for 10 s, then 10 to 16% for minutes. | None |

## 200 machines with a core for each worker

Commit b95cf5b before a rebase. It has the two changes, **and** twice the cores and a later submission, so it does not show what the changes gain alone, nor
that half a core would work now. `EventLoopTest` covers the first. MinIO's drive was in memory.

Times are each fault's worst in ms, over HTTP / in the topic. An owner gets a probe only every 3 s, so the path of a machine
has few samples and can be understated by some 100 ms. Placement counts from the last heartbeat. The share is that of the topic's events. The
windows at 390 and 404 s overlap. The coordinator's loss at 300 s caused no recovery, and the worst event of those 10 s took 280 / 710.

| Second | Fault | Tasks | Placed | Share | On the path | Off the path | Hot key | Fullest buffers, MB | Restored, MB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 44 | Destroyed | 40 | 1941 | 2.83% | 2744 / 3830 | 921 / 1141 | 186 | 19.7 | 0.1 |
| 74 | Power loss, sources | 3 | 1924 | 2.33% | 4065 / 4245 | 844 / 1325 | 2946 | 33.9 | 0.0 |
| 105 | Kill | 40 | 269 | 0.71% | 1636 / 1818 | 1415 / 1330 | 299 | 37.8 | 0.5 |
| 120 | Hot partial task | 1 | 17 | 0.00% | - / - | 763 / 1144 | 264 | 39.7 | 0.0 |
| 134 | Destroyed | 41 | 1875 | 0.67% | 2506 / 5519 | 567 / 1167 | 429 | 40.6 | 0.7 |
| 164 | Power loss | 42 | 1863 | 2.76% | 2212 / 3193 | 461 / 991 | 267 | 39.9 | 1.0 |
| 195 | Kill | 40 | 228 | 0.68% | 1215 / 1593 | 524 / 944 | 173 | 40.1 | 1.1 |
| 210 | Rack frozen | 327 | 2046 | 12.08% | 4137 / 5393 | 2163 / 1606 | 4367 | 40.6 | 8.5 |
| 225 | Destroyed | 44 | 1894 | 0.67% | 3619 / 3693 | 401 / 699 | 3695 | 40.4 | 1.1 |
| 254 | Power loss | 43 | 1889 | 0.70% | 2315 / 3452 | 682 / 1106 | 380 | 40.0 | 1.2 |
| 285 | Kill | 44 | 182 | 0.81% | 1089 / 2289 | 413 / 747 | 192 | 41.9 | 1.5 |
| 314 | Destroyed, sources | 4 | 1842 | 3.13% | 2892 / 3080 | 364 / 690 | 1328 | 56.1 | 0.0 |
| 344 | Power loss | 44 | 1952 | 0.69% | 2481 / 2783 | 480 / 740 | 181 | 40.3 | 1.5 |
| 375 | Kill | 45 | 261 | 0.82% | 1159 / 1491 | 265 / 760 | 196 | 40.2 | 1.6 |
| 390 | Hot owner held | 1 | 20023 | 0.03% | 15566 / 15838 | 384 / 822 | 20324 | 45.6 | 1.9 |
| 404 | Destroyed | 45 | 1845 | 0.71% | 2528 / 2828 | 257 / 822 | 6330 | 45.6 | 1.9 |
| 434 | Power loss | 46 | 1896 | 3.23% | 2237 / 3062 | 490 / 929 | 165 | 42.7 | 2.1 |
| 465 | Kill | 46 | 285 | 3.09% | 1015 / 2914 | 342 / 1278 | 176 | 40.5 | 2.1 |
| 495 | Destroyed | 46 | 1901 | 0.83% | 2131 / 3481 | 367 / 744 | 172 | 40.7 | 2.1 |
| 524 | Power loss | 47 | 1921 | 2.92% | 2198 / 2985 | 854 / 841 | 273 | 39.9 | 2.0 |
| 555 | Kill | 45 | 368 | 0.79% | 1113 / 1842 | 353 / 1170 | 207 | 40.4 | 2.1 |
| 585 | Destroyed | 48 | 1887 | 0.66% | 2419 / 2308 | 250 / 1145 | 183 | 40.0 | 2.3 |
| 598 | Partition | 46 | 2057 | 1.02% | 2001 / 2538 | 291 / 931 | 223 | 40.8 | 2.3 |
| 615 | Kill | 46 | 242 | 0.70% | 1836 / 2759 | 294 / 1023 | 187 | 40.2 | 2.6 |

The median machine with two workers was 76% busy and used 1.4 GB in the second minute, and 58% and 2.7 GB in the tenth. Machines with sources were at 66 and 40%.

**P3 failed**, with 1,240 late rows in the topic, at up to 4.1 s, and 6,680 reads whose `complete_through` was up to 3.1 s old. All were outside the faults' windows. The
printed examples are from the first 4 s of the main load, when its sinks also took 3.9 s, but the history was not kept, so I cannot show that all are.
New JVMs in workers and brokers are the likely cause.

The survivors then ran 40,152 tasks. All had been idle for a minute, so all checkpointed when the load began: up to 7,200 store requests a second for 25 s.
131 workers reported the store as silent at some time on that cluster, and none was revoked. From 75 s on the producers fell 21 s behind, and rows took 2.9 s in the topic, which failed P3.
One broker lost 48% of its CPU time to other guests then.

## What did not run

More than 200 machines, because no rehearsal was clean. Tasks with state worth the name, 1,000 partitions or a lost broker in these runs.
Spread against packed sources on real machines.

## The figures of earlier releases

These are **single runs** of [`scripts/scale-run`](../docs/scale-runs.md) with TLS, on virtual machines whose traffic went through tunnels on their own cores.
Processors differed by up to a factor of 2. Kafka had three replicas, and MinIO one drive in memory. One seller had 25% of the events. Times are
in milliseconds, over HTTP / in the topic. The sections above have each fault, and a failed run with two workers on each core.
[Sizing](../docs/sizing.md) draws the conclusions.

| | 64 workers | 338 workers | 40,152 tasks |
| --- | --- | --- | --- |
| Commit | 9fd35a9 | b95cf5b, before a rebase | The same |
| Machines in all, and with workers (nearly all with 2 cores) | 101, 64 | 200, 185 | The 284 workers that were left |
| Tasks, input partitions | 408, 128 | 6,208, 128 | 40,152, 128 |
| Stored state of a task | About 1 MB | Up to 60 KB | 2 KB |
| Events/s | 3M for 135 s, with two bursts of 15 s to 10M | 280,000 for 630 s | 140,000 for 110 s, which the producers missed by 21 s |
| Faults | 3 machines | A machine every 30 s, a rack, a partition, a coordinator, two hot tasks | A machine, the hot key's owner for 20 s |
| The job starts in (goal: 30 s) | 1.2 s | 15.1 s on new JVMs | 18.6 s |
| Outside the faults, p99 (goal: 500) | 280 / **14,460**, with a burst | 222 / **736** | 190 / **1,629** |
| The hottest key's p99 over HTTP | 1,927 | 431 | 480 |
| A kill's worst event | 1,386 / 4,539, and in a burst 3,805 / 17,028 | 1,015 to 1,836 / 1,491 to 2,914 | |
| A silent machine's | 3,045 / 2,650 | 2,131 to 4,065 / 2,308 to 5,519 | |
| That of over 300 silent tasks | | 4,137 / 5,393 | 2,199 / 3,331 |
| The worst event off the faults' paths | **3,167 / 26,272** | **2,163 / 3,912** | 1,566 / **2,464** |
| Oldest `complete_through` outside the faults | **3,087** | **2,328** | **2,499** |
| Cores of a worker's JVM, idle (goal: 0.02) and loaded | 0.55 loaded | **0.15**, 0.27 | **0.14**, 0.28 |
| Cores of the busiest coordinator's JVM, typically | 0.3 | 0.3 | 0.3 |
| Events, all counted exactly | 615M | 174M | 15.5M |
| P1, P2, P4, P5 | Pass | Pass | Pass |
| P3 | **Fails** in the bursts | **Fails** outside the faults, as the load starts | **Fails** in the topic, while a broker was slow |

The promises were checked on a second, small job on the same workers. No healthy worker was revoked. On 64 workers the
[eight result partitions of a view](../docs/sizing.md) were the likely limit of the topic, which was 1.5 to 2 s late even at 3M events/s.

![Recovery time and packets against the number of workers](scale.png)

The points for 338 workers are the median and range of one run's faults.
