# One memory budget

## The problem

State and output buffers had budgets, which left 134 MiB of a heap of 512 for everything else. The rest had a limit for each source,
task, peer or event loop, or none: about 3 MB of combiners and a chunk of read-ahead for each source, 16 MB for each peer, 32 MB
for each loop, and one frame from each source into a store that was already full. All runs below were on a busy machine.

## Options

| Option | Verdict |
| --- | --- |
| One pool from which every structure reserves | Not built. It can deadlock: paused sources hold the memory that a backfill needs to end their pause. |
| React to the collector's measured occupancy | Not built. It is late, counts garbage, and the simulation cannot repeat it. Healthy workers showed 474 of 512 MiB after young collections. |
| Fixed areas, each shared fairly among jobs | Chosen. An idle area is wasted, and output buffers fell from 96 to 69 MiB. |

Queues of packets use a dynamic limit, twice the area's free bytes. A plain shared limit would let one stuck peer cause drops to all
others, against R4.

## What the search for other cases found

I ran jobs at the documented limits, and attributed the arrays of heap dumps to the classes that hold them.

| Case | Result |
| --- | --- |
| `HOP` with 100 sums, a distinct count and a sink, after a worker's loss | Out of memory with the budget in place. Table pages held 237 MB, and G1's rounding of those 2.5 MB arrays wasted 61 more. The sink's scan pinned 16,384 rows an owner, whatever their size. Pages are now at most 128 KB, and the scan follows the store's share. Pages then held 122 MB. |
| A batch read of rows of 128 KB | The estimate was 400 bytes a key. Large rows now count. |
| Records of 6 MB in 64 partitions | Each source kept the buffers of its largest record. They now count, and are freed. |
| Long keys in the simulation | `HeapMeter` showed 3 MB of replay buffers that no account knew. |
| 64 views with sinks; rows of 256 KB with a sink | Both survived on 512 MiB, with 20 or more full collections in a minute. I did not repeat them after the first row's fix. |
| 40 tasks with keys of 16 KiB, on 256 MiB and 8 loops | f62751a did not exit in my runs, but made 164 full collections in a minute and mostly stopped reporting its lag. The backlog now ends without one. |
| 2,046 tasks on one worker | No problem. |
| 64 hopping views with keys of 680 bytes | Out of memory, and [not fixed](open-problems.md#memory). |

One mistake of mine: a backfill's piece was limited to 2^31 offsets, but the gap of a recreated topic spans 10^15. Four seeds with
damage found that.

## Shares of CPU time

All recovering tasks of a loop shared a quarter of it, and took one step each in turn. So a small job waited for the long steps
of a large one at every message. `JobScheduler` now counts each job's time, including the frames that it applies on arrival.

A job of 500 events/s ran beside one with six hopping views and a backlog, on two workers with one loop each, and one worker was killed.

| | Small job | Busy job's backlog 48 s later, of 3 million |
| --- | --- | --- |
| f62751a | Still `recovering` after 48 s, and 2 to 6 s behind | 1.47 million |
| With the budget and the shares | `running` at the first sample after 4 s, and at most 1 s behind | 1.59 million |

Those are single runs, and they do not separate the scheduler's gain from that of the other changes.
