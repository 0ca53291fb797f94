# The output buffer

## The problem

A recovering task needs its deltas since its checkpoint, from every source. A source has up to
38,000 receivers, so it cannot keep a queue for each.

## Combined or uncombined records

| | Combined batches | Uncombined records |
| --- | --- | --- |
| Work for a live event | One merge and one encoding. The bytes that are sent are the bytes that are kept. | An encoding for the log, then a merge and an encoding to send. |
| A 25% key | One delta for each flush | A quarter of the log |
| A cursor inside a batch | The remainder must be derived again from Kafka. | Served from the log |

Combined batches were first chosen by this reasoning. `bin/braid-benchmark combining` later compared them
with an uncombined log, which exists only in that benchmark. Each figure is for one input event, as the
median of 9 passes over a million events on one thread of a busy machine. A replay serves one owner.

| | Combined, 8 sources | Uncombined | Combined, 1,000 sources | Uncombined |
| --- | --- | --- | --- | --- |
| Buffer, bytes | 15.0 | 36.6 | 31.9 | 39.7 |
| The source's live work, ns | 423 | 499 | 642 | 889 |
| The source's work for a replay, ns | 0.11 | 22 | 1.1 | 29 |
| Bytes replayed | 0.66 | 0.26 | 0.0001 | 0.0001 |

The log has to be scanned for each replay; an index by receiver would cost more memory. Its one gain is a
replay that combines over the whole range, and is 2.6 times smaller. Combined batches stay. A cursor lies inside a batch
only after a source restart. Three things make that rare: subscriptions are kept while the source
restores, the source ends a batch at every cursor that it knows, and a batch without a section for
the receiver serves any cursor.

## The log is a cache

The first sketch had a contiguous log, a separate window for backfill, and a third path for the
refill after a restart. They are one sorted map in which ranges may be missing or overlap.
Receivers are served only from that map, and backfill only adds to it. Under a full budget the
backfilled piece is the oldest, and would be evicted before anyone got it, so the last piece is
pinned for up to 500 ms.

The refill starts 5 s after the restart. At once, it would compete with the replays that are on the
critical path. In a busy cluster receivers have checkpointed past the gap by then, and nothing is
read. A [moved source](bugs/recovery-after-source-move.md) begins earlier.

## A full buffer drops sections first

A full buffer used to drop its oldest batches whole, although a task that is down needs only its own section of each. By
arithmetic, a hold of 10 minutes at 2 million events/s would fill 2 GiB after 4 minutes, and then need 700 million records from
Kafka again, while eviction went on at the input's rate.

Now a full buffer copies its oldest batches without the sections that checkpoints cover, and evicts only when that is not enough. A
dropped section stays in the batch's index with no bytes, since a missing one would mean that the receiver has no deltas there.
Nothing is copied below the budget.

| A hold of 10 minutes, one run each on a busy machine | Events | Fullest buffers | Read again | Catch-up |
| --- | --- | --- | --- | --- |
| Whole batches, 1 million sellers | 90 million in the hold | 328 MiB | 27.3 million | 13.0 s |
| Sections first, 200,000 sellers | 121 million in the run | 420 MiB | 6,983 | 2.5 s |

The second run asked for 500,000 events/s at a load average of over 100. Its generator fell 411 s behind and 39,537 polls failed, so
its delays off the path (16 s over HTTP, 77 s in the topic) are not usable. The 6,983 records are probably from a race that I
found by reading and then removed: another source exceeded the shared budget between dropping sections and the check for eviction.

A mutation that serves a dropped section as empty survived 1,351 simulation seeds, because an ordinary recovery never asks for one.
Only `OutputBufferTest` covers that.
