# Changed cold keys after a restore

## The problem

A restored owner's cold keys reached the topic only with the download: up to 21 s after HTTP had them, in a rack loss with 750 MB a task.
[An earlier attempt](state-beyond-memory.md#cold-keys-in-the-topic-after-a-restore) was reverted. The store's request log showed why it had to fail.

- All changed keys shared one lane of a sixteenth of the window, so a worker often ran one GET at a time: 33 a second.
- The replay queues every key since the checkpoint, which is 30 to 53 s of input. Nearly all of those rows are in the topic already, and they stood in front of the late ones.
- The limit of 3% on duplicate bytes did not bind. At 750 MB it permits 5,500 blocks, and the runs had read 0.7% more than their state.

## The options

| Option | Verdict |
| --- | --- |
| Fetch all indexes first, and drop the limit of 3% | Not built. For 300 tasks at 75 events/s, all replayed keys take 600,000 GETs, or 33 s of the request budget. |
| A priority for the *frames* of the last 6 s | No gain: 3.8 and 4.9 s at 100 MB/s, against 6.3 s. A source sends a whole replay as one frame, so a trace counted 2,087 keys in place of 450. |
| The same for *entries*, by their position in the frame, latest first | Chosen. 2.4 s in the same setting. |
| A time in each delta, or the predecessor's last cursor from the source | Not built. It would be exact, but changes the protocol for what only orders lookups. |

`ReplayAge` interpolates an entry's time between the checkpoint and the source's head. A row that changed from 6 s before the task's start on gets the priority `UNPUBLISHED`.
It has a lane of four windows, fetches the indexes of all runs at once, and does not wait for large recent segments. Since the latest change goes first, too early a bound costs GETs and no time.

A batch lists its latest key first, which matters only for a backfill's long batches. Reversing that would touch the source's hottest loop, so both ends of a restarted source's frame count as late.

Above 1,000 such rows a second, after a burst of 6,000, a store treats them as before. The request budget applies to every block, and a restore still reads at most 1.09 times its runs.

## The measurement

```
bin/braid-benchmark recovery --task-mb 750 --rate 300 --warm-up 35s --window 25s --heap-mib 3072 --store-mb-per-s 50 --engine-cores 0 --seed N
```

These are three alternating pairs at 75 events/s a task. All processes shared five cores of a machine with a load average of 80 to 100. All runs were exact. Times are the worst, in milliseconds.

| | Cold, topic | Its p99 | Active, topic | Cold read | Off the path | All local | Bytes read / state |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 7,625, 8,619, 3,403 | 5,779, 6,837, 2,885 | 869, 1,285, 712 | 647, 1,077, 598 | 672, 1,251, 482 | 18.0, 18.4, 17.6 s | 1.006 to 1.008 |
| After | 2,718, 2,410, 2,109 | 2,309, 2,071, 1,444 | 741, 1,163, 783 | 1,336, 866, 949 | 814, 950, 499 | 18.3, 18.2, 17.5 s | 1.006 to 1.007 |

With a store of 400 MB/s there was **no gain**, because the download ends after 3.5 s. Three pairs of a version without the rule for backfills had 2,849, 1,938 and 3,580 against 2,354, 2,486 and 3,746.
Its download ended 0.5 to 1.5 s later, and events off the path were 0.2 to 0.4 s later. Those runs were not repeated with the final version.

At the benchmark's default of 25,000 events/s a task, three pairs on another machine showed no change: 5,693, 3,145 and 2,779 against 2,956, 3,081 and 2,676. Its host was busy in the first of those and in the first two before the change.
One run at 50 MB/s together with the later pacing of downloads had 2,907 for cold keys, 786 for active ones and 1,615 for a cold read.

## What stands in the way

**The target of 300 ms more than an active key is missed, by 0.9 to 1.8 s.** The worst cold key follows the worst cold read, with its outage, by 0.6 to 0.9 s.

- The first lookups need 30 MB of indexes, which takes 0.6 s at 50 MB/s. Only a smaller filter or a partitioned index would shorten that.
- In the successor's first second, GETs take 200 to 560 ms in place of 30, before the change too. New connections and cold code compete for the five cores with the store itself. That is a guess, without a profile.
- The benchmark's 100 cold reads a second go first, and fill the store's 64 GETs during that second.

A rack of 300 tasks whose events all have cold keys needs 22,500 GETs a second, and the default budget has 18,000. The earliest of them then still wait for the download. So do
[spilled rows](bugs/spilled-rows-delay-topic.md), and the rows of an outage that began over 6 s before the successor's start.
