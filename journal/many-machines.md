# 8 and 64 machines

`scripts/scale-run` ran on small virtual machines whose traffic went through tunnels, which use the machines' own cores.
Processors differ by up to a factor of 2. **Every figure is a single run**, on commit 87ede33 with no later engine change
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
partitions, 408 tasks. Kafka's transaction log had one partition for each broker, a setting that is not committed.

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
twice as many topic readers. **That change is not committed**, because it has had neither the simulation's seeds nor its
tests. In its run `complete_through` reached 2.0 s once. The stalls in the burst remain, and their cause is not known.

## Draining a backlog

64 workers read 160M events that were already in Kafka, exactly, three times. The best 2 s had 15.7M events/s on new JVMs, 23.9M on
warm ones, and 16.1M on new ones with the longer flush. Those sums miss the 3 to 6 workers that did not answer in time. The last events were read after about
27, 15 and 21 s, which is 6M to 11M/s overall: a few partitions lagged far behind the rest. Placement counts tasks, and
ignores a machine's speed.

With an idle job a worker used 0.12 cores and sent 1,075 packets a second, with its metrics read every 2 s. The goal is 0.02.

## What did not run

The drains on 8, 16 and 32 workers, so there is no figure for linear scaling. 40,000 real tasks, a 20 s outage, a rack
loss or a lost coordinator on real machines, packed against spread sources, and any cluster above 64 workers. The script's
faults `hold`, `restart` and `external`, its racks as targets, several workers on a host, and its TLS mode are untried.
