# Moving a slow source, and keeping tasks that are on time

## The problem

The rules for slow workers erred in both directions, because they moved all of a worker's tasks or none.

- [With 2,001 workers](two-thousand-workers.md#what-stood-in-the-way), four source workers had 550 of the 612 late probes. Their round trips took 150 to 420 ms in place of 30. The thresholds there, 1 s throughout 10 s, were made for owners.
- With 60 workers and 750 MB a task, two or three workers were relieved in each run because half of their time was stolen. That moved 3 to 7% of the tasks. Their events had been on time, and the move made their rows up to 18 s late in the topic.

## Which delay to measure

| Signal | Assessment |
| --- | --- |
| The source's lag in Kafka, or the age of its `complete_through` | Not built. In the large run's burst the lag stayed below 9,000 offsets, or 0.6 s, so I infer that the late events waited behind the source. A slow leader, a backlog and a recovering source's backfill all raise this signal, and no move helps those. |
| The age of each source's progress at its receivers | Not built. It covers the whole path, but needs reports from 2,000 workers and their wall clocks, and a slow broker raises it too. |
| Stolen time | It is a cause, not a delay. A source worker that was stopped for 30 ms in every 50 kept all probes under 400 ms. |
| The round trip through the send queues, and the time that work waits for a thread | Chosen. These are the parts of an event's delay that the worker causes, so they exclude the broker. Each heartbeat has them already. |

So stolen time relieves nobody any more, and the same two delays decide for all tasks. Sources and sinks leave at 150 and 400 ms, and the owners of a worker with stolen time at 1 s.
The 150 ms are the lowest round trip of those four workers. That [proved too low](bugs/sources-move-while-events-are-on-time.md), and is now 300 ms. A worker that falls behind although its threads respond is left to the rule for [overloaded workers](load-placement.md).

## Moving or repeating

| Option | Assessment |
| --- | --- |
| Always run each source twice | Not built. It would also hide the first seconds. But it doubles the packets of the source workers, which are [their machines' limit](slow-sources.md#a-machine-that-cannot-send-its-segments), and it does nothing for the sink beside the source. |
| Start a second source on demand | Not built. It needs the same detection and the same 39,000 subscriptions as a move, so it saves only the pause. The records are deterministic, but the batches' bounds depend on timing, and a receiver has one subscription for each partition. Two live epochs would also need new rules for heads and emit limits. |
| A move with a preload | Not built. The target already runs a source, so its code is compiled and its links are open. |
| A handover to a peer that is on time | Chosen. It needs no change of a protocol or format. |

## Figures

```sh
bin/braid-benchmark stub-cluster --workers 272 --parallelism 600 --source-workers 4 --source-threads 2 --partitions 4 \
  --rate 10000 --window 15s --warm-up 5s --pause-cycles 1500ms,1500ms
```

One of four source workers is stopped for 900 ms in every 1,500, for two windows of 15 s. The table has the p99 and the worst probe, in ms. All runs were exact. They had four cores of a busy machine,
which were saturated in a part of most runs. The old version alternated with the first version, and the final one ran afterwards.

| Version | First window | Second window |
| --- | --- | --- |
| Old | 1,060 and 1,117; 1,170 and 1,219; 403 and 878 | 1,122 and 1,207; 957 and 1,057; 325 and 341 |
| First, with the peers' peaks | 998 and 1,190; 1,140 and 1,183; 958 and 1,118; 1,103 and 1,367 | 305 and 323; 325 and 340; 309 and 323; 335 and 345 |
| Final | 804 and 977; 822 and 1,012; 991 and 1,172 | 339 and 417; 304 and 316; 315 and 343 |
| First, with 2,000 workers and 40,112 tasks | 1,037 and 1,134 | 362 and 406 |

In the third old run, one stop exceeded the suspicion timeout, so the worker was revoked. In one longer run the emptied worker got a source back after a little over a minute.

**These runs trigger only the rule for thread lag,** and their fault does not break P3. The rule for round trips, which the large run needs, has run only in simulated time. There four slow workers of 32 have handed over within 4 s.

## What went wrong

- **The first version also required twice the peers' peaks of the last 15 to 30 s.** In four of seven runs with 272 workers, the source then stayed 7 to 12 s longer, or for the whole fault of 15 s. The likely cause is the cold JVMs' peaks in the load before.
  Now the limit that the peers' median has raised lasts for 6 s. That still outlasts a burst that ends on one worker after another.
- **It waited only 5 s after a revocation.** On real machines, the sources served a lost rack's replays for 7 s, and a move would have discarded their buffers. It now waits up to 15 s while a task recovers.
- **It took any target in a small cluster.** There a JVM that had never run a source needed 2.3 s longer for a recovery, so peers come first.

## What it costs, and what remains

- The first 3 to 6 s of a slow period stay late, and up to 15 s after a revocation. Only a permanent second source would hide them.
- During the handover, `complete_through` was 1.3 to 3.0 s old, against 1.4 to 1.7 s on a worker that kept its source.
- A moved source starts with an empty buffer, which it [refills at once](bugs/recovery-after-source-move.md). An owner that is lost meanwhile waits for a backfill from Kafka.
- The moves count against P4. At most 0.5% of the tasks move for this cause in 10 minutes, and rebalancing may move as many back.
- In a small cluster, a lossy worker that also has stolen time keeps its owners up to a round trip of 1 s, where 100 ms had sufficed.

## A killed broker

I expected the 2 to 3 s beyond Kafka's failover to come from stale leaders. A patch outside the repository logged the sinks' retries in three runs of `burst --broker-loss 20s --result-partitions 3`, with three brokers on four cores.

| Seconds after the kill | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| A broker's metadata first omits the dead one | 9.2 | 7.8 | 8.4 |
| The first blocked request succeeds | 9.4 | 7.9 | 8.6 |
| The last one does | 11.1 | 8.6 | 9.6 |
| Delay of the worst row | 13.0 | 10.2 | 11.4 |

**That guess was wrong:** the sinks reach the new leaders within about 0.5 s. The last requests then got `CONCURRENT_TRANSACTIONS` for 0.4 to 1.5 s, which Kafka answers until it has completed the previous transaction. A retry waits at most 250 ms.
The remaining 1.6 to 1.9 s were not separated. They include the next transaction, which took 0.6 to 0.7 s on these cores without a fault, and the benchmark's consumer, which has Kafka's default back-off. Nothing was changed.
