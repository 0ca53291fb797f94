# CPU time when state exceeds memory

## The problem

With heaps of 512 MiB, `cold-uuid` gave 26,000 events per CPU-second, and Flink with RocksDB 39,000. The target is four times Flink, or 6.4 µs an event. **It is missed.**
The figures below have one worker with 2 million events, which is the same state for each worker, on four cores of a busy machine that also ran the broker and the driver.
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

## Cold keys in the topic after a restore

**The target is missed, and the attempt below was reverted.** A changed cold key needs a GET, like a cold read. By arithmetic, a task of the default benchmark has about 10,000 such keys a second,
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
