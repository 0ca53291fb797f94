# Restores were short of CPU time, and fetched indexes that nobody needed

## The problem

[restore-window.md](restore-window.md) ended with misses at 3 GB and in a rack loss, and with guesses at their causes.

I profiled every thread of every worker with async-profiler, the JVM's own included, and set that against the store's request
log. The runs here are **single, profiled, and on 12 cores of a machine whose other 20 were overloaded**. They show causes, and
differences under a second in the rack loss are noise. Times are the worst event or read, in milliseconds. Every run was exact.
[performance.md](../docs/performance.md#large-state) has the result on an idle machine.

## A lost rack

Half of the benchmark, with the same load on each core: `rack-loss --workers 4 --aggregates 600 --rate 45000 --partitions 16
--engine-cores 6 --store-mb-per-s 100`.

The event loops had a quarter of the CPU time. The JIT compilers had a third, and the S3 client's threads nearly as much.

| Step | Active, HTTP | Active, topic | Off the path | Kept |
| --- | --- | --- | --- | --- |
| Before | 10,791 | 10,412 | 3,882 | |
| 1. The S3 client is warmed up | 7,672 | 7,413 | 2,377 | Yes |
| 2. The warm-up job starts earlier and uses lookups, and the changes for 3 GB below | 4,173 | 4,634 | 1,434 | Yes |
| 3. Recent runs have their own lane of four windows | 3,586 | 3,985 | 1,184 | Yes |
| Step 3 with `-XX:ThreadPriorityPolicy=1 -XX:CompilerThreadPriority=15` | 2,525 | 2,689 | 947 | No |
| Step 3, old runs wait for the recent ones, and recovering sources get every second time slice | 4,824 | 5,337 | 2,421 | The first half |

**The S3 client.** A healthy worker sends no GET, so that code was cold. Against replies from memory, a request took 3.9 ms of
CPU in the first hundred, 1.1 to 1.5 ms around the thousandth, and 0.3 to 0.7 ms after 2,000. A worker now runs 3,000 at its
start. Real GETs would also warm the HTTP client, but 2,000 starting workers would send 60,000 a second to one prefix.

**The warm-up job ran during the failure.** It waited for 100,000 records in a partition, which took 36 s of the benchmark's 40.
In a full-size run, four of six survivors were in it, or had just ended it, when the rack was lost. It also restored only by
preloading, so the lookup code stayed cold.

**Recent runs** were limited by a window that the worker's own CPU shortage had closed, although every active key waits for them.
With their own lane, old runs still took 60 MB of the link in the first 1.5 s, since the order counted only *waiting* downloads.
Now they take 5 MB.

**Sources first** was my explanation for sources that needed 2 to 4 s, with one step for each 50 of other tasks. It made nothing
better. That run's profile shows each loop on a core for only 36% of the time, so the order within a loop matters little.

**A lower priority for the compilers** gave the best run. It is no default, because the JVM warns about it unless it runs as root,
and because it would delay compilation on every saturated worker, which I did not measure. It is worth a try where several workers
share few cores.

Events off the path still miss their target. They did so with standbys and with a download before the start too
([rack-loss.md](rack-loss.md)), so the lazy restore is at most half of the cause. The rest is 50 recoveries on two cores. In
production a survivor gets one.

## 3 GB

`recovery --task-mb 3000 --warm-up 30s`.

| Step | Active, HTTP | Active, topic | Cold read | Off the path |
| --- | --- | --- | --- | --- |
| Before | 1,400 | 2,356 | 620 | 692 |
| The first four changes below, and both warm-ups. They were not run apart. | 1,245 | 1,735 | 402 | 602 |

| Finding | Change |
| --- | --- |
| By the key distribution, about 400 keys change twice in the replay and are in no recent run. Each fetched its index in *every* run, so together they waited for most of 437 indexes. Four in five are in the next two runs. | An active key fetches one run's index after another. |
| Their GETs shared a window of 8 to 16. | They have four windows. |
| A compaction of downloaded runs ran beside the download. | Old runs are merged only after it. |
| A segment's data and index were joined in a new array of 6.5 MB, and the JDK copied that again. | Both are written directly, in chunks. |
| In the second run, 250 indexes still arrived in the first 700 ms. Readers of *active* keys asked for them while they waited for a recent run. | Such a reader fetches older indexes only while fewer than 16 are being read. |

I had suspected that active keys waited behind the readers. They waited behind their own prefetching.

The idle machine's figures also include other work on recoveries ([recovery-time.md](recovery-time.md)), and a correction of the
driver, which had given workers unequal numbers of loops. So their gain is not that of these changes alone.

## 75 MB on the busy machine

Three runs on those 12 cores had 2,189, 1,846 and 1,905 in the topic, and cold reads of 560, 585 and 240. A fourth, profiled one had
3,054 and 873. Its log shows block GETs of up to 650 ms inside the store, and Kafka's acknowledgements took a second: the driver, the
broker and MinIO had run out of their four cores. The idle machine has cold reads of 31 ms.
