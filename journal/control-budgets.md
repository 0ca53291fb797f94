# What 2,000 workers cost a coordinator

## The problem

With [leases on their own thread](coordinator-threads.md), a start among 2,000 stubs still lapsed about 5,000 leases, for a cause that was not proved. A status polled every worker, and took up to 1.4 s.

All figures are single runs of `bin/braid-benchmark stub-cluster --window 10s` with 40,109 tasks, on 4 cores that also ran the stubs, two real workers and Kafka. Unless a row says otherwise, there is one coordinator and no TLS.
The changes were not measured one by one.

## Whose lapses they were

In the first run all 4,627 lapses were in the two processes with 1,000 stubs each. The 15 stubs with a process of their own had none. So two racks now measure `grant_delay_ms`, and a shared loop applies state changes in
its spare time. `--nice-workers` gives the coordinators and those racks priority, as machines of their own would. A lease lapses at a delay of 605 ms.

| Start | Time | Longest grant | Lapses, of all stubs | Peak of the network and the control thread |
| --- | --- | --- | --- | --- |
| Before | 23.9 s | Not measured | 4,627 | 42%, 39% |
| After, three runs | 16.9, 18.0, 21.5 s | 164, 254, 728 ms | 126, 6, 5,012 | Up to 33%, 35% |
| TLS | 22.8 s | 644 ms | 11,326 | 38%, 34% |
| TLS, with priority, two runs | 23.9, 16.3 s | **105, 125 ms** | 19,401, 2,248 | Up to 40%, 49% |
| 3 coordinators, TLS, 400 workers | 14.5 s | 678 ms | 2,128 | 21%, 32% |
| 3 coordinators, TLS | 41.0 s | 1,164 ms | 35,220 | 38%, 36% |
| 3 coordinators, TLS, with priority | **Failed** | 679 ms | 53,386, and none in the two racks | 80%, 66% |

Every start saturated the cores. With priority the same coordinator grants in a fifth of the time, so the long grants are waits for a core. **No run had a start without any lapse,** and none can on these cores:
three coordinators and their stubs take 2.7 of them when idle. In the last row the stubs' loops were 27 s late, 371 sessions were revoked, and a stub process ran out of heap.

The saturated runs found two faults of the product:

- **A start favored the workers that held a lease at each batch.** They got 3.4 times their share: a real worker had 71 tasks, and a rack 1,027. Once the wait for leases has timed out, first epochs now go to all workers that
  had a lease in the last 5 s. With 19,401 lapses that worker then had 25 tasks, and the rack 312.
- **A worker that was behind asked for the state every 450 ms,** although a reply may be a snapshot. That probably filled the stubs' heap. From 500 workers on the interval now doubles, up to 3.6 s. The failed run was not repeated.

The restart of the writing coordinator lapsed no lease with 400 workers and TLS. It saw all tasks run 5.3 s after its start, and with 2,000 saturated stubs after 12.1 s.

## Heartbeats and rounds

| Option | Result |
| --- | --- |
| 8,000 heartbeats a second, with the same lease | Chosen. A worker among 2,000 can stall for 605 ms in place of 705, and a silent one is revoked 100 ms later. |
| A longer lease too | Not built. Every recovery from a lost machine would wait for it. |
| Several network threads | Not built. One takes 30% with TLS. |
| Both loops in rounds of 5 ms, and planning rounds 20 ms apart | Chosen. With the budget, an idle coordinator fell from 0.45 cores to between 0.28 and 0.35. |

The loops' rounds first began at 400 workers, and reached 5 ms at 2,000. They now do so at 50 and 250. In one pair of runs with 272 workers, three coordinators and TLS, a coordinator's wake-ups fell from about 1,700 a second to 550.
Its network thread hardly changed in the first minute (13%), and later took 8% in place of 12 to 15%. The saturated start lapsed 334 leases, and 31 without the rounds.

On virtual machines, that thread took 21% with 272 real workers and no rounds. Here it takes 13% then, and 30% with 2,000, which suggests about 50% there. With a constant cost for each heartbeat it would be 93%.

`EventLoop.setRoundInterval` was written at the same time, and paces only sockets. It could replace `CoordinatorRounds`, which was not tried.

## Long steps still end the grants

Only the control thread reads the store, and so learns of a takeover. A granter that outlasted it would need its own reads and a new model. The steps are short instead: the longest in a profile, a rack's placement, took about 150 ms.
`ReportTable`'s keys had collided in a `HashMap`, whose trees were the control thread's most frequent sample.

## State writes

The object has 780 KB. An owner of the main job writes one record in its life, and automatic backups write none, so an idle job writes nothing after two minutes. Under load, sources record their emit limits, at most every 2 s. While the owners' records arrived, there was a write every 2 s,
and the control thread took 12% in place of 7%.

| Option for the 12 to 15 bytes that each worker got for each placement | Result |
| --- | --- |
| Send a worker only its own tasks | Not built. Any worker routes reads to any owner, and all would hold different states under one version. |
| Runs of placements that differ only in index, session and loop | Chosen: 4 bytes. By arithmetic a start sends 320 MB in place of 1 GB. |

A worker rebuilds its links and addresses only if a write has a session. Its tasks still compare the epochs of their own senders, which follows their edges and not the job.

## Statuses

| Option | Result |
| --- | --- |
| Each worker pushes sums | Not built. `/tasks` needs each task's values. |
| Each worker pushes its tasks' statistics with its load, and the coordinator keeps the bytes | Chosen. It adds no wake-up to a worker, and only a request decodes them. |
| The same for small jobs | Not built. A script that writes input and then waits for `lag_offsets` to be 0 would see an old 0. Up to 32 workers and 4,096 tasks are still polled. |

The overview's sample of 32 workers went with it. An update that adds a view still polls the sources, because it needs checks from after its start.

| Milliseconds, five requests each | Status | Overview, when not cached | Page of 1,000 | All tasks |
| --- | --- | --- | --- | --- |
| Before | 663 to 1,383 | Not measured | | 872 to 2,458 |
| Pushed, TLS, with a profiler | 189 to 296 | 76, 257 | 37 to 143 | 1,195 to 1,368 |
| And without streams in `SinkLag` | 114 to 195 | 219 | 89 to 173 | 618 to 1,191 |
| The same, TLS, with priority | 299, then 80 to 123 | 376 | 29 to 188 | 418 to 1,211 |

The first request is the slowest. Whole listings caused collection pauses of up to 123 ms, so entries are now created as they are encoded.

## A lost rack

304 tasks were placed after 179 and 180 ms in the last two runs, and after 200 to 363 ms in three earlier ones without other load. The warm-up now plans a rack's loss in place of one worker's. The first run, before all changes, took 112 ms: it had revoked two workers
by mistake during its start, which probably compiled that code. `TargetSelector`, which compares each task with each worker, takes about half of the planning.
