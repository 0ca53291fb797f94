# Restore requests follow latency, not a configured rate

## The problem

[rack-loss.md](rack-loss.md) ended with two misses. A rack loss met its target only on 22 cores with a tuned request
budget. And cold reads and active keys got slower as a task's state grew.

Single runs here are from a shared machine (load average 10 to 40) on 16 cores, with a warm-up of 20 s. They show causes,
and are too noisy to rank small changes. Times are the worst event or read, in milliseconds. Every run was exact.

## What the request logs showed

| Case | Finding |
| --- | --- |
| 3 GB | Small GETs took 31 to 47 ms, so downloads did not delay readers in the store, as I had suspected. The download itself stalled at one segment in 100 ms for 2 s, while rows were preloaded. Only about 50 indexes arrived in 100 ms. |
| A rack, 12 cores | Up to 2,400 block GETs a second. MinIO and the proxy then took 0.2 to 3 s for each, and up to 2.1 s for the listings that the fences wait for. |

## Steps

| Change | 3 GB: HTTP, topic, cold read | Rack: HTTP, topic, GETs |
| --- | --- | --- |
| Before, with the default request budget | 1,526, 2,235, 378 | 8,631, 14,748, 38,514 |
| The window and the order of downloads; no partial preload; replayed rows load before the barrier; the second listing starts at the newest name | 1,373, 2,054, 600 | 5,954, 7,058, 16,115 (11 cores) |
| Readers count in two windows, and wait for small recent runs | 1,348, 2,921, 1,372 | |
| Readers count in eight windows | 1,310, 2,872, 1,004 | |
| Priorities in the disk cache's queue, and one probe for all segments (quiet machine, median of three) | 1,391, 2,690, 464 | 4,332, 5,111, 13,219 |

The changes of the second row were not measured apart. The second and the fourth row ran under a profiler.

**Readers were exempt from the window at first.** In the rack loss they then fetched about 2,600 indexes, the window
closed, and the recent runs, which would have answered most of them, arrived after 5 s.

**I then blamed the window for the slow cold reads, and was mostly wrong.** Four times the readers' room changed little.
Every index was first looked for in the empty disk cache: three in a batch, four batches at a time, in order of arrival.
A reader's index waited behind those of all 437 segments, which is proportional to the state's size. I found that by
reading the code against the log.

**The window limits concurrency, not a rate.** A rate has to be right in the first second, before any measurement. A
count in flight slows down by itself when replies do. The threshold of twice the lowest latency plus 20 ms is meant to
tolerate S3's long tail. Only a synthetic distribution in `FetchWindowTest` has tested that.

## The window alone, or with a binding budget

These are medians of three runs of each, on commit fa0f3c9. With the true bandwidth declared, the
restore ends 3 s later and active keys are no fresher (5,836 against 5,111), but cold reads are quicker (149 against 353).
So the defaults stay, and the cluster's budget is an upper bound for large clusters, whose workers each have one download.
Downloading first and standbys were not measured again.

## What still missed

[restore-cpu.md](restore-cpu.md) continues from here.

- At 3 GB, active keys in the topic (2,690) and cold reads (464). The topic's figure is worse than the single runs
  before the change (2,235 and 2,495). I suspect that active keys now wait for indexes behind the readers, and that the
  successor's lookup code is not compiled yet. Neither is proven.
- In a rack loss on 12 cores, the topic by 0.1 s in two runs of three, and events off the path by over a second. In one
  profile the six survivors' optimizing compilers took 3 to 6 of 11 cores, more than their event loops.

## The CPU time of checkpoints

Thread CPU time for five runs of 100,000 rows with 7 words, from a throw-away driver, old and new alternately:

| Nanoseconds an input row | Before | After | Change |
| --- | --- | --- | --- |
| Encoding | 274, 264 | 154, 152 | One counting pass and an insertion sort in place of a radix sort, and fewer copies |
| Merging | 85, 75 | 67, 66 | The lowest hash is found without branches |

Capturing now reads 32 rows' flags before it copies them. That was not measured.
