# Catching up with a backlog of spilled rows

## The problem

In the first [soak run of one hour](soak-runs.md), the topic of the items stayed up to 24M events behind at 26,000 events/s. A profile and
the code showed four causes that reinforced each other.

1. The scan for spilled rows read each run by itself, and returned every entry with a mark. Most of those marks were already cleared in a
   newer run, and only a lookup showed that. A compaction made old marks look recent again.
2. A stall of the sink, or a restart of the owner, started that scan from the beginning.
3. The scan offsets rise only when a scan ends. After each fault, the sink therefore read everything that it had written since the
   backlog began, and wrote nothing for that owner meanwhile.
4. The next producer failure discarded that read.

With a fault every 50 s, a backlog of a certain size could thus never shrink.

## What sequential reading allows

An owner of the soak run has 2.6M keys in about 1 GB of runs. By estimate, reading, verifying and merging an entry of 275 bytes takes
0.3 µs, so a pass over all runs takes a little over a second of one core. A lookup takes two file reads and a search of some 20 filters,
which is about 10 µs. So one pass is cheaper than lookups as soon as about one row in each block of 4 KiB is marked.

## The options

| Option | Verdict |
| --- | --- |
| Slow the input while rows are spilled | HTTP reads would depend on the sink, against P3. |
| Merge the runs by ranges of hashes, and filter the merged entry | Chosen. A cleared mark costs nothing, the merged entry is the row's value, and the scan's position is one number that a checkpoint can hold. |
| Send rows straight from that merge, and clear no marks | It would save a second write of each spilled row. But a mark would have to name its scan, and stored marks are counters that merge by addition. |
| Settled ranges | Chosen. Between the first and the last confirmation of a subscription, every record of that owner is confirmed, so no later scan needs those offsets. That only subtracts from the old range, so forgetting it is always safe. |
| Keep a sink's scan across producer failures | Chosen. It is valid if the partitions still contain the position at which the subscriptions ended, which is the check that [truncations](result-truncation.md) need anyway. A second, short scan covers the later offsets. |
| Compress result batches with LZ4 | Not built. The soak's topics have `compression.type=zstd`, so the broker would decompress and compress again, and the loopback link is no limit. |

`specs/spill.pml` covers settled ranges and the continued scan. With two keys, two versions and two failures it has 47M states, which
passed once. CI checks smaller sizes.

## An owner that fails alone

On 30 workers at 330,000 events/s, the keys of a killed worker were fresh over HTTP after 1.06 s, but in the topic only after 2.9 s. Each
owner of such a job checkpoints only every 30 to 60 s. By calculation, its sink read back one to two million records to find that owner's thirtieth.

| Option | Verdict |
| --- | --- |
| Let rows that changed after the barrier pass the scan | The late events are those of the outage, which lie before the barrier. |
| Checkpoint more often | It multiplies the PUTs of a large job. |
| The sink remembers 24 bytes for each record since the owner's last checkpoint | Chosen. The owner names that checkpoint's ranges in its next frame. It is only a cache, so a sink that is short of memory, or has restarted, scans as before. |

In the simulation the scan is gone. One VM was too small to show it: with 96 owners for each view at 100,000 events/s, the topic followed HTTP
after a restart of one owner by 420, 135 and 3 ms before, and by 209, 63 and 112 ms after. The cost of three hashes for each written row was not measured.

## Wrong guesses

- Two scans for one owner were first searched in the order of their starts. But a scan is shared with other owners, so the later one can
  include earlier offsets, and would then hide the key's last record. An owner now shares a second scan only if all its offsets follow the first.
- After the change, the event loops spent a fifth of their time in three functions that had nothing to do with spills. `Run.findSegment`
  followed two pointers at each step of its search, and freeing a row or a key's cell searched a sparse bit set for the next used one.
- Two mutations seemed to remove a rule, but hardly change the behaviour. A settled range may span the subscriptions of one epoch as long as
  the first frame repeats all rows that were in flight. And a stored position that passes unloaded rows is mostly repaired by the full scan
  that follows a restart. The code keeps both precautions, but no test covers them.
