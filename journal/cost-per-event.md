# Cost for each event

## First profile

`bin/braid-benchmark throughput` (50M events, commits every second, cold JVMs, 8 cores) under
async-profiler 4.1, shortly after `v0.1.0`. The machine was oversubscribed about twofold, so only the
shares mean something. The run reached 217,000 events per CPU-second, against a goal of 1,000,000.
The profile covers the processes' whole life, 291 CPU-seconds, of which the benchmark counted 231.

| Part | CPU-seconds |
| --- | --- |
| JIT compilation, in four workers and three coordinators | 77 |
| Source: decoding | 24 |
| Source: expressions, keys, hashing and combining | 30 |
| Source: indexing fetched batches, encoding deltas | 12 |
| Owner: applying deltas (18 of them finding the row) | 25 |
| Owner: reading rows for the sink | 7 |
| Sink: JSON and Kafka batches | 14 |
| Checkpoints and compaction, in the background | 11 |
| Kafka's and the workers' sockets | 25 |
| Garbage collection | 6 |

The guess had been that decoding would dominate. No part does, so the goal needs work on all of them.
Nothing below has been built yet:

- JIT compilation is a quarter of a run this short. A comparison with warm peers needs a warm-up.
- Finding the owner's row is two cache misses. Touching 32 buckets and rows before merging took the
  bare table from 385 to 180 ns a delta (see [state-store.md](state-store.md)), and transparent huge
  pages gave about 15% there.
- The scanner hashes every field name, although most producers keep one field order.
- A result row is copied three times between the formatter and the socket.

A single-threaded benchmark of the source alone gave 605 to 1,003 ns an event for the same code, so
these changes could not be judged on that machine.
