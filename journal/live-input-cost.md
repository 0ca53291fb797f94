# The cost of live input

## The reported regression

[One comparison](cost-since-release-0-4-1.md) had 5.1 to 5.9 cores in place of 3.3 to 4.5, in a window from 16 to 22 s after the load began. That window lies on an edge.
In both commits the recovery warm-up and the optimizing compiler (C2) take about 1.9 cores until 18 to 24 s, and then 0.3. So the figure tells on which side of the edge a run fell.

These are three alternating runs on an idle machine, with the window extended to 28 s. The threads' CPU time is from `/proc`, summed over four workers.

| | d7ffb5e9 | 96a3ac46 |
| --- | --- | --- |
| Cores from 16 to 28 s | 4.55, 3.91, 3.78 | 3.99, 4.23, 3.56 |
| The lowest 3 s after the warm-up, under load | 3.9, 3.2, 3.1 | 3.4, 3.3, 3.2 |
| Of those, the thread that encodes Kafka batches | 0.04, in one run | 0.09 to 0.10 |
| A kill's worst row in the topic, ms | 343, 373, 370 | 411, 386, 377 |

The only lasting difference is LZ4, at 0.06 cores. The store threads take about one CPU-second more in all, probably for the first backups. The input positions do not show in the profile. After 80 s of warm-up on two workers, the commits took
1.61 and 1.62 cores. A kill's worst row was 16 ms later in the median, not 80. Its cause was not found.

## The profile

Two workers at 200,000 events/s, 70 to 100 s after the start, took 1.66 cores on four shared ones.

| Part | Share |
| --- | --- |
| The compilers | 20% |
| Kafka's client thread, at about 500 µs a request | 13% |
| The benchmark's own reads, without their packets | 10% |
| Sources | 9% |
| Encoding rows for Kafka, with LZ4 | 7% |
| The network loops | 8% |
| Owners' merges | 5% |
| Checkpoints and compaction | 5% |

A quarter of all samples were in profiled C1 code, and 15% in the kernel. I had expected the per-row work to dominate. Removing all of the sink's and the checkpoint's encoding would gain 12%.

## Compiler options

Three clusters ran side by side at 500,000 events/s, each with its broker and driver on 10 cores. **The host withheld up to a fifth of the CPU time**, so only large differences count.
Each cell has two runs. A run in which the load fell behind is left out. All but the first row fetch every 50 ms.

| Options | C2, cores in the first 30 s | All cores from 30 to 45 s | From 45 to 60 s |
| --- | --- | --- | --- |
| Before, fetching every 20 ms | 1.04 | 4.43 | 4.33 |
| Before | 1.11 | 4.64 | 3.36 |
| Less inlining: depth 6, 600 bytes of code, 120 bytecodes | 0.52 | 3.26 | 2.89 |
| That, and thresholds of 20,000 / 40,000 / 100,000 (**chosen**) | 0.89, 0.91 | 3.95, 3.80 | 3.11, 2.72 |
| That, and the JVM's default thresholds | 1.37, 1.37 | 4.11, 3.11 | 2.92, 3.64 |
| Those, without unrolling and loop safepoints | 1.32, 1.26 | 3.70, 2.80 | 2.99, 2.61 |
| Default thresholds, depth 4, 300 bytes, 80 bytecodes | 1.07, 1.04 | 3.43, 3.37 | 2.88, 3.65 |
| The chosen options, with rounds of 2 ms in the network loop | 0.94, 0.91 | 3.49, 3.70 | 2.98, 2.85 |
| The chosen options, with two sink tasks for each topic | 0.90, 0.87 | 3.54, 2.91 | 2.77, 2.54 |

Less inlining halves C2's work. Lower thresholds then take the network loops from 0.33 to 0.24 cores. The chosen options compile less than before in every period, which matters to
a machine with 16 workers. The default thresholds alone, with full inlining, kept C2 at 0.5 to 1.0 cores on two workers for 75 s. Rounds gained nothing. Fewer sink tasks may gain 5%, but limit the peak rate, and were not adopted.

On a backlog, one run each on shared cores reached 557,000 events per CPU-second in the fourth job before, 595,000 with less inlining, and 642,000 with default thresholds too.

## The fetch interval

At 50 ms in place of 20, the topic's p99 was 177 to 191 ms in the least disturbed runs, which is too near its goal of 200. So the interval is 40 ms, and 20 ms above 20 MB/s for each partition, which includes peak load.
Its gain alone was not separated from the noise: the network loops and Kafka's thread took 0 to 20% less, and a run on shared cores showed nothing.

## Small changes

None was timed alone. The shares are those of the profile above, or of one from 272 workers (†).

| Change | Share of the code before |
| --- | --- |
| A checkpoint prefetches its rows in hash order | 1.6% |
| A confirmation prefetches the rows that it releases | 0.5% |
| A row's JSON copies its column names by words | 2% of a source worker † |
| The hot-key rate and the minimum of `complete_through` use no streams | 1.4% of a source worker, and 3% of an owner † |
| A source with over 2,048 receivers looks for pinned hot sets less often | 3% of a source worker with 5,000 tasks †, in proportion to the tasks |

## All changes together

Three [alternating runs](#the-runs-of-966e426f) against d7ffb5e9 took 2.95, 2.10 and 2.97 cores against 3.07, 3.34 and 4.13. The host withheld 0.2 to 14% of the CPU time, and not equally,
so the gain lies between the medians' 12% and about 30%. Only the undisturbed run met the freshness goals. Peak load, a paused worker and JDK 25 were not measured.

`throughput --engines braid,flink-heap --events 20000000 --warm-runs 2 --seed 7` ran beside it. These are thousands of events per CPU-second in the third job. A timeout ended four runs before their last check.

| | d7ffb5e9 | 966e426f |
| --- | --- | --- |
| Braid | 375, 569, 538 | 417, 575, 412 |
| `flink-heap` in the same run | Not reached, 427, not reached | Not reached, 614, 552 |

That shows no change on a backlog, where Braid is about level with Flink. Neither the goal of half the cores nor that of twice Flink is met.

## Not done

- A partial task sets a timer after each message, even with nothing to send. A fix passed the simulation, but changes every seed's trace for an unmeasured gain.
- Sharing a fetch response between its partitions would save one copy, but `ValueArrays` would then make another.
- Encoding a changed row once, one loop that decodes and combines, and commits that are aligned with the fetches.

## At peak load

Three alternating runs of each commit at 2M events/s, with [this command](../docs/performance.md#at-peak-load). All were exact. The host disturbed the first run of d7ffb5e9. Times are in milliseconds.

| | d7ffb5e9 | 75685d59 |
| --- | --- | --- |
| Cores | 6.67, 5.39, 5.27 | 5.02, 4.77, 5.02 |
| p99 over HTTP | 120, 48, 45 | 49, 45, 49 |
| p99 in the topic | 303, 194, 186 | 194, 196, 207 |
| A source's restart, worst event in the topic | 775, 278, 242 | 244, 233, 383 |
| A pause, the same | 2,398, 1,846, 1,826 | 1,754, 1,836, 1,819 |
| A kill, the same | 1,343, 1,224, 1,009 | 1,030, 1,051, 864 |

So the gain at this rate is about 7%, and freshness has not changed measurably. Both commits miss the goals for a kill and for a pause. Most of a kill's time passes between the restore and the end of the replay.

## The runs of 966e426f

These are three alternating runs of each commit, beside a throughput benchmark on other cores. **The VM's host was busy,** and withheld up to 14% of the CPU time. That raises every figure,
so the table lists each run. The cores include the probes' own reads.

```
bin/braid-benchmark freshness --warm-up 60s --steady 15s --window 3s --faults kill-worker --seed 7 --directory /dev/shm
```

| Commit | Withheld CPU time | Cores | p99, HTTP / topic | A kill's worst event, HTTP / topic |
| --- | --- | --- | --- | --- |
| `966e426f` | 0.2% | 2.10 | 56 / 170 | 256 / 378 |
| | 9% | 2.97 | 80 / **244** | **499 / 658** |
| | 12% | 2.95 | **104 / 355** | 396 / **651** |
| `d7ffb5e9` | 4% | 3.34 | 42 / 159 | 225 / 385 |
| | 5% | 3.07 | 57 / 168 | 296 / 476 |
| | 14% | 4.13 | **101 / 302** | **584 / 810** |

The goal of half of `d7ffb5e9`'s cores is missed. The medians differ by 12%, and the most disturbed runs by 29%.

With a fetch every 20 ms, `438b3d7` had a steady p99 of 34 (34–37) ms over HTTP and 139 (139–140) in the topic, and worst events of 58 (53–60) and 162 (156–167). After a warm-up of 14 s, `5c04bac` used 3.45 (3.33–3.73) cores.

[Columnar evaluation](columnar-evaluation.md) has the later changes.

## Beside the first release

Three runs of b155a23f, each at the same time as one of `v0.1.0`, on 12 cores each, with `freshness --warm-up 55s --steady 10s --faults none` and the seeds 81 to 83. Meanwhile the other 8 cores ran
`throughput --events 10000000` of one version and then the other, unpinned and on new JVMs, because `v0.1.0` has no warm jobs. So the machine was full, and its cores waited for the host for 0 to 2.4% of a run.

| | `v0.1.0` | b155a23f |
| --- | --- | --- |
| Cores | 3.28 †, 2.60, 3.11 | 2.46, 2.28, 2.70 |
| p99 over HTTP, ms | 61 †, 39, 46 | 62, 57, 64 |
| p99 in the topic, ms | 174 †, 135, 152 | **206**, 169, 185 |
| Thousands of events per CPU-second, cold | Failed ‡, 157, 139 | 108, 182, 140 |

† Its load fell 11.7 s behind at some time, so this run is doubtful. ‡ It ended with an exception whose message was not kept. A timeout of 52 s may have caused it.

All completed runs were exact. Live input takes 12 and 13% less in the two sound pairs, and 25% less in the doubtful one. Such a short cold job is mostly compilation, and shows no clear change.
