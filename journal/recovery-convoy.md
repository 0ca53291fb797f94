# Why all owners of a lost rack waited for one source

## The problem

In two rack losses on 119 machines, half of the lost owners had restored after 2.7 and 3.2 s, and all published together after 6.5 to 7.1 s, when the last lost source ran.
The first guess was that they waited for its head. They did not. In the second run that source read from 2.7 s on, and then backfilled 280,168 records for the owners' old checkpoints, at 110,000 a second.
Meanwhile it read no new record, so healthy owners were 6.5 s late too.

A traced build of `ceb0a38e` showed the steps on five saturated cores, with `braid-benchmark rack-loss --task-mb 1 --workers 4 --partitions 8 --rate 45000`. The run lost 300 owners and two sources.

| Seconds after the placement | One of the sources |
| --- | --- |
| 2.4 | It starts, and has its head 0.6 s later. |
| 2.4 to 6.2 | It derives all that lies between the lowest cursor and its checkpoint. |
| 6.2 to 12.0 | It derives about 140,000 records again, in 21 pieces, one at a time. A piece of 398 records takes 1.0 s. |

- **A cursor inside a combined batch cannot be served.** The source ends a batch at each cursor that it knows, but learns a cursor only when its owner has restored, and the owners' checkpoints are spread over 30 s.
- **The pieces waited behind restores** for a background thread, in [one queue](bugs/background-work-ignores-jobs.md).
- **Running receivers [waited behind the lowest cursor](bugs/running-receivers-wait-for-a-backfill.md).** After an early load, their cursors lie inside batches too.

## The options

| Option | Verdict |
| --- | --- |
| **A lane for the sources' decoding** | Built. It gets half of its job's threads. A strict priority would let a long rebuild starve checkpoints. |
| **Uncombined deltas with their offsets, near the source's checkpoint** | Built (`UncombinedRange`, `EntryIndex`). Each record is derived once, whenever the cursors arrive. No message or stored format changes. |
| **The first piece of a running receiver comes first** | Built, for hot keys and the views that stay combined. |
| Keep the records in memory, and derive small batches again | Not built. A record is several times as large as its deltas. |
| Store the batches' ends in the source's checkpoint | Not built. It lacks those after the last checkpoint. |
| Sent positions as heads | Rejected. They trail what was sent by 20 to 300 ms, so a row could go back. The head also took only 0.3 to 0.6 s, beside the backfill. |
| Skip the version check after an election if the sent position is intact | Rejected for the same reason: the check finds the losses after the last report. |
| A final checkpoint's cursors as the heads of a planned move | Not built. It does nothing for a lost rack, and a predecessor would have to stop publishing before its last PUT. |
| Backfill during the early load | Not built. It could hide about 600 ms, but the worker does not know whether any receiver is lost too. |
| More frequent checkpoints of owners | Not built. Every 6 s would cut the backfill to a fifth, for five times the [requests](checkpoint-schedule.md). |

## Measurements

**No gain in time has been measured on one machine.** There the survivors restore 33 to 100 owners each on shared cores, which takes as long as the backfill. On the real machines they restored seven each.
These runs had eight cores of a quiet machine for all processes, and `--task-mb 1 --aggregates 800 --workers 4 --partitions 4 --rate 40000 --warm-up 25s`. All were exact, and none had the third change.

| | `ceb0a38e` | With the lane | Also uncombined |
| --- | --- | --- | --- |
| Worst active event over HTTP, in ms | 3,792, 4,434, 5,438, 6,164 | 4,965, 4,982, 5,742 | 4,844, 4,303, 4,787 |
| The same in the topic | 5,716, 6,444, 6,740, 7,994 | 6,492, 6,357, 7,088 | 6,621, 6,101, 7,527 |
| Worst event off the path, in the topic | 892, 825, 609, 673 | 818, 907, 1,042 | 692, 932, 1,183 |
| `source-cost`, in ns for each record | 285, 286, 276, 268 | 236, 277, 314 | 251, 274, 262 |

The work does shrink. These are single traced runs with 100 lost owners, and the counts include the refill and a replay task's pieces.

| | `ceb0a38e` | With the lane | Also uncombined |
| --- | --- | --- | --- |
| The source's checkpoint | 169,458 | 300,218 | 200,149 |
| Records and pieces of the backfill | 218,163 in 16 | 363,189 in 20 | 200,149 in 8 |
| Offsets from its checkpoint to its head | 54,090 | 21,719 | 22,051 |
| The source has read up to its head, in s after the placement | 2.8 | 3.4 | 1.1 |

In `RecoveryWorkTest`, a source reads 1,340 records of 1,200 without the uncombined range, and at most 1,200 with it. A hot key is current after 1,655 backfilled records without the third change, and before the first sample of that metric with it.

## The cost

- An uncombined delta takes [up to 2.4 times](output-buffer.md) the buffer space, and 12 bytes more for its index. The range is not used once the buffers are half full.
- An owner applies up to about 2,000 uncombined deltas of each restarted source, if keys are even.

## What remains

An owner still needs the backfill from its checkpoint, which is up to 45 s of a partition, and mostly runs on cold code. It also still waits for the head of every source, in a planned move too.
