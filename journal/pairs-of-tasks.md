# What a pair of tasks costs

1,000 sources and 38,600 receivers are 38.6 million delta edges. Each edge sent a progress notice four times a second and
a status every 2 s, on its task's own timer. Extrapolated, that is 174 million messages a second, against 6 million
deltas at 3M events/s. The old code never ran at that size.

`bin/braid-simulate-scale` counts the production classes' traffic. Computation takes no simulated time, so its delays show
the protocol alone. Every key has one event, except a hot key with a quarter of one view, so tasks have almost no state. It reads the result
topics and not HTTP. All figures are single runs with seed 1. CPU times are from a busy machine, and show only a direction.

## Each change by itself

`--workers 300 --sources 150 --tasks 6000 --rate 45000`. Each column includes the one before. Rates are means for one node.

| | Before | Shared, slower ticks | Notice batches, smaller arrays, one subscription at the start |
| --- | --- | --- | --- |
| Idle: delta-edge messages a second, in all | 3.91M | 1.82M | 0.28M |
| Idle worker: packets a second, out / in | 785 / 1,041 | 201 / 262 | 201 / 262 |
| Idle worker: steps a second | 915 | 280 | 281 |
| Idle worker: KB/s | 247 | 117 | 67 |
| Idle source worker: packets out a second | 5,059 | 570 | 570 |
| Loaded source worker: packets out a second | 7,729 | 2,226 | 2,227 |
| Job start: statuses | 2.68M | 2.62M | 0.89M |
| Heap for each task | 36.4 KB | 37.7 KB | 33.0 KB |
| The simulation's CPU for 4 idle seconds | 47.9 s | 12.6 s | 8.8 s |
| Steady p99 in the topic | 137 ms | 193 ms | 193 ms |

- **Ticks (`Cadence`).** All tasks of a worker send at the same instants, so their messages share packets. Intervals grow
  with the number of receivers: flushes from 10 to 80 ms, notices from 250 ms to 1 s, statuses from 2 to 32 s. That costs
  56 ms of p99 here. Sharing and slowing were not measured apart. From 8,192 receivers on, `complete_through` could by
  calculation be 2.25 s old, so the longest notice interval is now 750 ms, and that of statuses 18 s. That gives 1.75 s. On real machines
  its p99 was 1.96 s, and its maximum 2.5 s.
- **`NoticeBatch`.** One message for each source, stage and event loop, with an entry of a few bytes for each receiver. An
  entry still names its subscription, so R2 is unchanged.
- **Arrays.** Credit counters and the time of the last status are 32 bits and wrap. Senders' epochs come from the
  placement. Endpoints are shared by a loop.
- **Subscriptions** leave in the next step. Before, a fenced task subscribed twice.

I expected the messages to be the cost. The packets were: the ticks gave most of the gain.

## Options that were reasoned through and not built

| Option | Why not |
| --- | --- |
| One notice for a loop that covers everybody who is subscribed there | A revoked epoch that still has its lease loses its subscription to its successor without knowing. It would advance past deltas that it never got. |
| A checksum over a loop's cursors, with entries only after a mismatch | It removes the idle work for each pair, but no packet. It is the next step if entries limit. |
| A two-hop shuffle | With packed sources a worker has 400 peers. It was not tried. |

## The full size

`bin/braid-simulate-scale --idle-seconds 2 --load-seconds 2` at commit 7f0c29a: 2,000 workers with one loop, 5 coordinators,
1,000 sources on 100 workers, 40,092 tasks. The load was 300,000 events/s, a tenth of the target. It ran with a heap limit of 24 GB,
and its measured phases took 14 minutes of CPU. All 3,537,000 events were in the topics exactly once, and no other task restarted.

| Mean a second | Packets out | Packets in | KB, both ways | Peers |
| --- | --- | --- | --- | --- |
| Idle worker | 175 | 275 | 147 | 378 |
| Idle source worker | 1,933 | 33 | 2,494 | 1,905 |
| Loaded worker | 416 | 749 | 206 | 398 |
| Loaded source worker | 6,361 | 33 | 3,120 | 1,905 |
| Coordinator | 13,026 | 13,026 | 1,293 | 2,004 |

| Phase | Tasks | All run after | Slowest row on / off the path | Rows on the path | Statuses | State writes |
| --- | --- | --- | --- | --- | --- | --- |
| Job start | 40,092 | 0.64 s | | | 38.6M | 20 |
| Steady | | | 240 ms (p99 193) | | | |
| A worker is killed | 21 | 1.91 s | 923 / 236 ms | 0.06% | 0.23M | 2 |
| A source worker is killed | 10 | 0.92 s | 956 / 228 ms | 0.99% | 3.7M | 2 |
| A rack goes silent | 299 | 2.96 s | 2,115 / 239 ms | 2.63% | 5.7M | 2 |

The heap grew by 145 KB for each task. By calculation about 48 KB of that are the 2,000 copies of the placement table, which
leaves 97 KB. The run ended before the first checkpoint by age, so it has no figure for steady store requests, and a
replay covered seconds where production's covers up to a minute.

With the placement table in byte planes (`TaskChunk`), the same command gave **105 KB**, against a goal of 100. That run also had notices
every 750 ms and flushes every 160 ms. An idle worker sent 224 packets a second and a loaded one 470, a loaded source worker 6,526, and the steady p99 was 265 ms.
So at this low rate the longer flush saved no more packets than the notices added, and cost 72 ms. It is meant for the full rate, at which
every flush reaches every worker, and which was not simulated. The rack's path took 2,286 ms.

## Spread and packed sources

`--sources 128 --tasks 5120 --rate 96000`, with one worker less than packing needs, and with just enough.

| | Spread: 255 workers | Packed on 32 of 256 |
| --- | --- | --- |
| Packets a second in all, idle | 110,000 | 45,000 |
| The same, loaded | 344,000 | 125,000 |
| From a loaded worker with sources | 2,236 | 2,568 |
| Steady p99 | 192 ms | 192 ms |
| Rows on the path of a killed worker with sources | 1.2% | 3.2% |
| Their slowest | 955 ms | 1,025 ms |

Packing stays: it sends about a third of the packets, and a lost source worker affects nearly three times the events.

## What still grows too fast, by reading the code

- A replay looks up every batch since the receiver's cursor, for each receiver of a lost rack.
- A job's status asks every worker for the statistics of all its tasks.
- Each joining worker gets all sessions, and the writing coordinator encodes the whole state for each change.
