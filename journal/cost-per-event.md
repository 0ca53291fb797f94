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

## Tried and dropped

- **Larger batches during a backlog.** From 16,384 to 65,536 deltas, the bytes for each event fall from 12.0
  to 9.8, but a source alone took 686 ns in place of 564. In the cluster, four times the size gave 553,000
  and 601,000 against 600,000 and 629,000. The largest size without parallel decoding gave 636,000 and
  655,000, which confounds two changes, and would keep 19 MB for each source.
- **Reusing the arrays of fetch responses.** Clearing them costs 16 to 38 ns an event. Its gain was not
  separated from the change above, and an array that is reused too early would give wrong counts silently.

## Not tried

- Probing the combiner for a group of records at once: about 80 ns are in its key comparison, which I
  take for cache misses.
- One combiner lookup for the keys of all views together.
- Finding the records on the Kafka thread, while the response is in that core's cache.
- Checkpoints list the keys that the sink has not confirmed, which grows with the commit interval.
