# Publishing through an outage of the object store

## Problem

Changed rows could leave memory only through a checkpoint, and a task has one checkpoint in flight. So an outage stopped all
input once they filled memory: after 54 s at 100,000 events/s over 20M sellers, on a worker of 1 GiB.

## Options

| Option | Result |
| --- | --- |
| Several checkpoints in flight, kept on the disk | Not built. Each needs its metadata and its confirmation (R11), and all would have to be uploaded in order, although only the last matters. |
| A write-back cache below `ObjectStore` | Not built. It cannot know that a compaction has made a queued object useless, or that a manifest must follow its segments. |
| Runs without a manifest, pinned in the disk cache | Chosen. Lookups, scans and compactions already handle runs, and the stored format is unchanged. |

Compactions must go on during the outage, or a lookup would search hundreds of runs. So they use the same `SegmentUploader`. In
`StoreOutageTest`, 20 passes over all keys upload less than twice the final size of the state, because replaced segments are skipped.

## Wrong guesses

- The first version called the store stalled when *any* upload had waited for a second. One hung PUT of a compaction then put an
  unstored run into the next manifest, which stopped all checkpoints. `DeletionTest` caught that. Now only a delayed checkpoint counts.
- Spilling alone did not keep the result topic moving: `StoreOutageIT` stopped at 199,304 of 200,000 keys. Rows that an owner has marked
  for a slow sink were found only after a confirmed checkpoint. `TaskStore.trySpillRows` makes them visible to a scan without one.
- Spilled segments were uploaded at once. If only a task's *first* checkpoint hung and the task then failed, its successor found a segment
  without any checkpoint, and stopped for good. One damage seed in 10,000 found it. They now wait for the delayed checkpoint.

## What it costs

The disk is no longer only a cache. If it loses a spilled run, the task restarts from its last checkpoint. The simulation permits that
restart only on a worker whose disk it has damaged.

## Files that nobody needs

The cache deleted files only when it reached half of the file system, so a deleted job left 2.2 GB. Deleting by job would have fixed that
case, but each move of a task leaves a copy of its state too. A worker now keeps only the files of tasks that it has run or preloaded in
the last 40 s. File names begin with a hash of the task's prefix, so this also works for the files of an earlier process.
