# CPU time when state exceeds memory

## The problem

With heaps of 512 MiB, `cold-uuid` gave 26,000 events per CPU-second, and Flink with RocksDB 39,000. The target is four times Flink, or 6.4 µs an event. **It is missed.**
[The second attempt](#the-second-attempt-scans-in-place-of-lookups) has the current figures.
Those of the first attempt have one worker with 2 million events, which is the same state for each worker, on four cores of a busy machine that also ran the broker and the driver.
Flink was not run again.

```
bin/braid-benchmark throughput --workload cold-uuid --events 2000000 --workers 1 --partitions 2 --worker-memory 512m --engine-cores 2
```

## Changes

Events per CPU-second of the warm job. All runs were exact.

| Version | With a profiler, one run | Without, alternating | Commits |
| --- | --- | --- | --- |
| Before | 27,400 | 22,900, 33,600, 25,500 | 160 to 182 |
| Batched reads through open files | 36,700 | | 104 |
| Also three small changes | 37,300 | 37,900, 35,500, 36,500 | 108 to 113 |
| The same with G1 regions of 4 MiB | 34,700 | | 103 |

A build shared the cores with each run of the first alternating pair. The first two profiled versions also differ in other commits.

**Batched reads.** The store already passed 128 reads to a background thread at once. But `TimeoutDiskCache` moved each read to another thread and back, and
`DirectoryDiskCache` hashed the name and opened the file for each. The disk threads fell from 17% of the profile to 7%. The two parts were not measured apart.
Files are not mapped: Java 17 cannot unmap a deleted file, and a disk error would surface as an `InternalError` anywhere.

**The small changes gained nothing measurable.** A step request no longer passes the task's executor, and no index is prefetched after a restore has ended. Both left the
profile, where each had 4%, but the filters' share rose from 2 to 4%. The evictor moves no key cells while their pool is dense, which hardly changed its share.

**Larger regions were a wrong guess.** Segments of 600 KB are humongous objects in regions of 1 MiB, so I blamed them for the collector's 23%. With 4 MiB it took 24%,
with 28 full collections. The heap is simply full: about 270 MB remained after mixed collections.

## What is left

The profile is flat: the collector has 23%, the store's step 19% (searches 8, eviction 6), sink output on the owner 10%, background encoding and merging 12%, and the disk 7%.

The floor below is an estimate, not a measurement. An event changes two rows of about 110 bytes, and three in ten changes are of a key that is stored already.

| Work | µs an event |
| --- | --- |
| The same job in memory, at its best measured rate | 4.1 |
| Writing, uploading and merging each row three times | 1.7 |
| Filters of ten runs, at a cache miss each | 1.0 |
| 0.6 block reads, with checksum and search | 1.5 |
| Sum, against 27 now | 8.3 |

So even an ideal store of this design misses 6.4 µs, unless the path in memory gets faster too. The likely next gains:

- A spilled row is written as a delta, scanned, loaded, and written again only to clear its mark. A sink could instead read the runs since its last confirmed checkpoint, in hash order.
- Each checkpoint copies all unconfirmed keys, at 3% of the profile, and checkpoints are frequent under memory pressure.
- Long keys are chains of cells in another array than their rows, and their cache misses take 7%.

**The surplus commits remain.** The job asked for one a second. An owner with spilled rows or a full frame needs an immediate confirmation, because it has one frame in flight,
and its memory cannot hold a second's rows. Waiting for the interval would limit the sink to one frame a second.

A view without a sink already applies deltas without a lookup.

## The second attempt: scans in place of lookups

A trace of one owner showed why the profile was flat. An overloaded edge alternated between queueing and spilling. Queued rows needed lookups, the scan kept the queue
at 65,000 to 110,000 rows, and each checkpoint copied those keys. Most rows that the scan found needed a lookup too, because their row was still in memory as an emptied delta.

These are **single runs** of the command above, on four cores of a machine with a load average of 40 to 70. Its speed varied by a third, so the table also divides the engine's CPU time by the
broker's, which does the same work in each run. Changes in one row were not measured apart, and only the first two steps exceed the noise. The topics were exact in every run.

| Version, each with those above it | Events per CPU-second | Engine / broker |
| --- | --- | --- |
| Release 0.5.0, with a profiler | 28,300 | 4.9 |
| Keys of up to 64 bytes in their rows | 33,600 | 4.5 |
| An overloaded edge spills every row that is not loaded; rounds follow the frames; emptied deltas take the scan's value. With a profiler. | 57,900 | 3.3 |
| The scan filters during its merge. Two runs, the first with an allocation profiler. | 45,900, 67,800 | 4.4, 3.5 |
| Overload is measured against half of the sent rows; a scan starts as dense as the last one ended. With a profiler. | 60,200 | 2.8 |
| Prefetching in scans, flushes, evictions and filters. With a profiler. | 55,100 | 2.9 |

On an idle machine with 32 cores, of which each engine had four, three alternating runs with seed 7 gave these figures for the warm job. They precede the limit on runs below.
All of Braid's runs failed the final [reads over HTTP](#cold-reads-collapse-under-many-clients), which follow the measurement.

| Release 0.5.0 | After | Flink with RocksDB |
| --- | --- | --- |
| 36,600, 29,800, 37,500 | 60,300, 67,000, 80,900 | 49,900, 52,300, 36,600 |

With that limit, three alternating runs on four shared cores gave 58,700, 66,700 and 71,900, against Flink's 45,900, 74,400 and 34,600. All were exact, over HTTP too.
The median is 1.45 times Flink's, and Flink won one pair.

### Where the time goes

Microseconds for each event, from the profiles of the first and the last row. The floor is an estimate for a store that writes each changed row once.

| Work | Before | After | Floor |
| --- | --- | --- | --- |
| Garbage collection | 7.5 | 3.6 | 0.3 |
| Lookups, with their disk reads | 6.9 | 0.4 | 0 |
| Scans, and queueing their rows | 2.1 | 1.7 | 0.6 |
| Flushes, compactions and their writes | 4.2 | 2.5 | 1.0 |
| Eviction | 1.8 | 0.8 | 0.2 |
| Unconfirmed keys in checkpoints | 1.5 | 0.2 | 0 |
| Merging deltas, and building frames | 2.7 | 1.7 | 0.6 |
| Sources, sinks and Kafka's client | 3.4 | 3.3 | 2.0 |
| Compiler, coordinators and the rest | 5.2 | 3.9 | 0.5 |
| Sum | 35.3 | 18.1 | 5.2 |

### What stands in the way

- **The collector.** About 230 MB are live, but medium-lived buffers keep the heap at 400 to 480 MB. The young generation stays at its minimum of 25 MB, and marking never stops.
  Regions of 4 MiB were again worse: 24% in place of 20%, with full collections. Pooled buffers were not tried.
- **The second write of each row,** which clears its mark. A mark could hold the number of its checkpoint and merge by maximum, so that a finished scan clears it implicitly. A row that changes
  during the scan would still need the write, or a hot key would starve. By estimate that saves 11%, for a change of R10, its model and the metadata. It was not built.
- Even without any store, the last two rows of the table exceed a quarter of Flink's time.

### Wrong guesses

- Overload first meant that rows change faster than the scan finds them. Both share the CPU, so their rates are about equal, and the edge fell back to lookups in some runs: the 45,900 above.
- A round of the scan first added as many rows as the frames had taken. A long queue then never shrank. It now adds half as many.

### Large state exhausted the heap

```
bin/braid-benchmark throughput --workload cold-uuid --events 20000000 --sellers 2000000 --workers 1 --partitions 2 --worker-memory 256m --warm-runs 0 --seed 11
```

The 17.7 million keys would take 2.1 GB as rows in memory, or eight times the heap. After the changes above, the worker ran out of memory after 170 s, with 1.9 GB of runs. Compactions
need several turns of a saturated event loop for each segment of 256 KiB, so each store had well over 100 runs, and a scan holds blocks of all of them. Whether release 0.5.0 survives this was not measured.

A store with over 48 runs now stops its input while compactions make progress. One run then ended with exact topics after 672 s, at **21,200** events per CPU-second. It had a profiler, shared its cores with tests, and read
no key over HTTP. The collector took 33%. Flink's task manager does not start with that heap and the benchmark's settings, so there is no comparison at this size.

### Cold reads collapse under many clients

With 16 clients that each read batches of 5,000 cold keys from one worker, 2 to 12% of the keys failed the benchmark's comparison, in release 0.5.0 as well. In a repetition, the examples that I read were
`unavailable` after the timeout of 10 s. With four clients all keys were exact in both versions. I suspect that the polls of 80,000 keys lengthen each turn of the loop, in which a store starts only 512 block reads. It is not fixed.

## Cold keys in the topic after a restore

[cold-keys-after-restore.md](cold-keys-after-restore.md) continues from here. **The target is missed, and the attempt below was reverted.** A changed cold key needs a GET, like a cold read. By arithmetic, a task of the default benchmark has about 10,000 such keys a second,
which is twice the reads of an S3 prefix. So only a task with production's rate can meet the target.

The commit "Fetch the cold keys that changed last first, and few of them in a wider lane" did both things that its subject names. The wider lane was a whole window in place of a sixteenth.

```
bin/braid-benchmark recovery --task-mb 750 --rate 600 --store-mb-per-s 50 --warm-up 20s --window 30s --engine-cores 0 --heap-mib 1024
```

These are two alternating pairs, with all processes on four cores. All were exact. Times are p50 / p99 / maximum in milliseconds.

| | Cold, topic | Cold read | Active, topic | All local |
| --- | --- | --- | --- | --- |
| Before | 118 / 6,914 / 9,764 | 76 / 1,459 / 1,706 | 112 / 1,353 / 1,553 | 17.9 s |
| After | 145 / 7,094 / 9,182 | 91 / 2,467 / 2,653 | 139 / 1,796 / 2,192 | 20.0 s |
| Before | 111 / 6,702 / 9,269 | 61 / 980 / 1,159 | 97 / 1,119 / 1,247 | 16.9 s |
| After | 132 / 4,818 / 7,220 | 85 / 1,255 / 1,495 | 115 / 1,044 / 1,584 | 18.3 s |

At this rate the median cold key was already quick. The tail gained in one pair, and readers and the download lost in both. I suspect that the first keys wait for about 100 indexes,
which a background lookup fetches one run after another. That is not verified.
