# Cost for each event

The goal is 1,000,000 events per CPU-second, or three times the best Flink. `v0.1.0` reached 328,000 on
cold JVMs. [docs/performance.md](../docs/performance.md) has the current figures.

Profiles are from async-profiler 4.1 on `bin/braid-benchmark throughput` (50M events, commits every
second, 8 cores). Unless noted they ran on a shared Xeon, where the same code varied by 10% and more, so
only large differences mean something.

## Profiles

Nanoseconds for each event. The first column is a cold job and includes the processes' start and the
final reads. The second is a warm job after the changes below, except the last one.

| Part | Before | After | Floor | Basis of the floor |
| --- | --- | --- | --- | --- |
| JIT compilation | 1,290 | 40 | 0 | |
| Kafka's sockets, checksums, finding records | 380 | 210 | 70 | One kernel copy (46 measured), a checksum (10), and the records' lengths |
| Decoding and expressions | 460 | 270 | 100 | 22 words at about 20 instructions, at the 4 to 5 instructions a nanosecond that the scanner reaches alone |
| Hashing, combining, encoding deltas | 410 | 290 | 60 | Two hashes and two probes in the second-level cache |
| Transport between workers | 100 | 45 | 10 | 12 bytes an event through a socket |
| Owner: applying deltas | 490 | 200 | 50 | 0.77 deltas an event, with three overlapped cache misses each |
| Rows for the sink, JSON, Kafka batches | 360 | 125 | 40 | 0.3 rows an event of 120 bytes |
| Checkpoints and compaction | 280 | 105 | 30 | Each changed row encoded once |
| Garbage collection | 100 | 30 | 0 | |

The floors are estimates, and sum to 360 ns. The warm job took 1,610 ns on that machine, so it is 4.5
times above them. The source alone takes 320 ns on an undisturbed thread, and 580 in the cluster. I suspect
shared physical cores and caches, and did not prove it.

I had guessed that decoding would dominate. No part does.

## Changes

| Change | Gain |
| --- | --- |
| Predict the bytes before each field's value ([record-decoding.md](record-decoding.md)) | Decoding and evaluation alone: 355 to 284 ns |
| Validate an unused integer without converting it, compare short text as one word, share a delta between views, and pass a text key without a copy | The same: 284 to 147 ns. Not measured apart. |
| Keep a key's first 16 bytes in its combiner row | The rest of a source: about 225 to 170 ns |
| Probe the owner's table for 32 keys at once, likewise for rows that go to a sink, and use transparent huge pages | Applying deltas: 490 to 240 ns. Rows for the sink: 120 to 60. |
| Write Kafka's record format directly, and only the batch header with Kafka's class | 116 to 22 ns |
| Write integers eight digits at once, and keep a transaction in chunks | 120 to 64 ns |
| Send a long queue in rounds, so that a row that changes meanwhile waits for the commit interval | Not measured alone |
| Raise the thresholds of the optimizing compiler | See below |
| Checkpoint at 20 times the volume while every partition has a backlog | 562,000 and 565,000 to 600,000 and 629,000 events per CPU-second, in one run of two warm jobs, together with the reuse of fetch buffers |

### The compiler

A second job on the same JVMs still spent 17% of its CPU compiling. I expected deoptimization. The
compilation log instead showed Netty's and Kafka's I/O methods, which run a few hundred times a second and
so reach the default thresholds only after half a minute, at up to 0.7 s each.

Thousands of events per CPU-second on an idle EPYC, 40M events, three runs each of 8626280:

| JVM options | Cold | Warm |
| --- | --- | --- |
| Default thresholds | 287, 392, 413 | 558, 574, 667 |
| Thresholds 10 to 20 times as high (**adopted**) | 487, 453, 518 | 695, 759, 715 |
| + no loop unrolling or range-check elimination, less inlining | 491, 476, 496 | 758, 713, 760 |
| Higher thresholds and the throughput collector | 487, 548, 505 | 730, 717, 807 |

The last two are within the second's range or near it, and the throughput collector has long pauses.

### Combining in groups

On a busy EPYC, 200 of a source's 960 ns were in the combiner's probe, and 150 more in merging and draining its rows. The
input streams through the second-level cache and evicts the table. Two ways out, timed on a source alone (busy machine,
best of nine passes):

| Design | ns for each event | Bytes of deltas for each event |
| --- | --- | --- |
| Before, 16,384 deltas a batch | 397 to 584, in three processes | 11.9 |
| A table that fits the cache: 1,024 deltas, or 4,096 | 315, 282, where 16,384 took 397 | 16.0, 14.1 |
| Groups of 256: hash all, load all buckets, order by probable hit, then merge (**adopted**) | 390, where a process with the old code took 576 | 11.9 |

The small table moves work to the owners, whose misses cost more. With the groups came a hot-key test and a sample without
branches, a copy of short keys in three words, and a prefetch of each Kafka batch. I did not time those apart. Together, in
thousands of events per CPU-second (idle EPYC, 40M events, three alternating runs):

| Job on the same JVMs | Before (5a14c81) | After |
| --- | --- | --- |
| First | 306, 309, 313 | 400, 311, 372 |
| Second | 388, 394, 386 | 615, 435, 619 |
| Third | 489, 454, 542 | 704, 531, 589 |

"After" was built on an earlier commit, without `braid repair` and with a shorter warm-up, so the first two rows may overstate
the gain. This VM was slower than the one of the table above: only figures of one table compare.

### An uneven benchmark

One worker often used twice the CPU time of another. I suspected the hash, the placement and the compiler, in that order.
Profiles of each worker showed equal sources, and owners in the ratio 1 : 2 : 3 : 2. The workers had different numbers of event
loops. The driver pinned its thread and then asked for the processor count, which the JVM caches. Since 5a14c81 it passes the
number. **Earlier figures of Braid on pinned cores may come from uneven clusters.**

## Tried and dropped

- **Larger batches during a backlog.** From 16,384 to 65,536 deltas, the bytes for each event fall from 12.0
  to 9.8, but a source alone took 686 ns in place of 564. In the cluster, four times the size gave 553,000
  and 601,000 against 600,000 and 629,000. The largest size without parallel decoding gave 636,000 and
  655,000, which confounds two changes, and would keep 19 MB for each source.
- **Reusing the arrays of fetch responses.** Clearing them costs 16 to 38 ns an event. Its gain was not
  separated from the change above, and an array that is reused too early would give wrong counts silently.

Four changes aimed at the fixed cost of requests, packets and checkpoints during a backlog. They were switched on for single
jobs on warm JVMs, in changing order, in the three runs above, where the third job reached 704, 531 and 589. None left that range.

| Change | Thousands of events per CPU-second |
| --- | --- |
| Wait 0.2 ms between polls of a partly received response | 637, 630, 617 |
| Batches of 65,536 deltas, with groups | 685, 617, 595 |
| Fetches of 4 MB | 596, 596, 605 |
| Fewer checkpoints while any partition has a backlog, not only while all have | 621, 582, 567 |
| All four | 689, 653, 634 |

With all four, the third job reached 569 on a fixed, pre-touched heap, 571 on a heap that never shrinks, and 661 with that, regions
of 8 MiB and no loop unrolling. Those are single runs.

## Where the time goes now

A warm job on a busy EPYC, 1,890 ns for each event, before the workers were even:

| Part | ns | Part | ns |
| --- | --- | --- | --- |
| Kafka's sockets and requests, in both directions | 310 | Owner: applying deltas, of which 95 wait for memory | 285 |
| Finding records | 60 | Rows for the sink, JSON, Kafka batches | 150 |
| Decoding and expressions | 210 | Checkpoints and compaction | 145 |
| Hashing, combining, encoding deltas | 300 | Compilation and garbage collection | 145 |
| Transport between workers | 145 | The rest | 140 |

No method has over 5%. The goal of 1,000 ns would take half of every part.

## Not tried

- One combiner lookup for the keys of all views together.
- Finding the records on the Kafka thread, while the response is in that core's cache.
- Checkpoints list the keys that the sink has not confirmed, which grows with the commit interval.

## Runs of earlier releases

Thousands of events per CPU-second with commits every second, as the median and range of three exact runs on an idle VM. The
rows come from two VMs of different speed, so only those of one command compare.

```
bin/braid-benchmark throughput --events 40000000 --warm-runs 2 --directory /dev/shm          # A
bin/braid-benchmark throughput --engines braid,flink-heap --directory /dev/shm               # B
```

| Command | Engine | First job on the JVMs | Second | Third |
| --- | --- | --- | --- | --- |
| A | Braid, `438b3d7` | 375 (364–388) | 645 (550–663) | 673 (640–691) |
| B | Braid, `94b6e23`, with unevenly loaded workers | 428 (268–430) | 580 (489–586) | |
| B | Flink on the heap, before its tuning | 315 (308–341) | 493 (434–500) | |

The best tuned Flink has reached 650 to 670 in its third job, in a separate run. On this workload they have not run
side by side. Braid takes about 1,400 ns for each event, 3.8 times its estimated roofline.
