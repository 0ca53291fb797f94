# Panes for hopping windows

## The problem

`HOP` of 1 minute over 1 day puts an event into 1,440 windows, which is about 36 KB of deltas. A chunk of 16,384 records became
600 MB. On f62751a, a backlog of 500,000 events of 1,000 sellers ended three workers of 512 MiB within 16 s, and `braid run`
exhausted 256 MiB on 50,000 events. [Bounds](memory-budget.md) stop the crash. This entry is about the cost of an event.

## Options

| Option | Verdict |
| --- | --- |
| Combine by pane at the source, and expand when the batch is sent | Chosen. It changes no stored or wire format. |
| Send panes, and expand at the owner | Not built. A frame of 400 KB would change millions of rows, and R2 applies a frame atomically, so checkpoints would need a half-applied frame. Windows of one key have different owners, so each needs the pane, and either a list of its windows or 1,440 hashes. |
| Store panes, and merge them for each read | Not built. Only this helps with many keys. A read becomes up to 1,440 lookups in a store that is ordered by hash, and a sink still needs all 1,440 changed rows. It cannot be switched on at an offset of a stored job. |

I expected to need new input rules, because the hot-key sample holds every window of a sampled event. It turned out that with W
windows no key can have more than 1/W of the sample. From 50 windows on, none exceeds 2%, so no key of such a view was ever hot.
Those views skip the sample, and route as before. That also removes 5.9 MB of sampled hashes from each source. Views with fewer
windows are expanded for each event, as before. `braid run` has no routing, and uses panes for all hopping views.

`PaneTable` slides over a key's panes with two partial aggregates, since a minimum or a sketch cannot be subtracted.

## Numbers

One `BatchBuilder` took 4,096 events that span 7 minutes. Times are the thread's CPU time, as the range of three runs on a busy machine.

| Keys | Without panes | Panes, batches of 400 KB | Panes, batches of 3 MB |
| --- | --- | --- | --- |
| 20, uniform | 1,079 deltas an event, 221 to 267 µs | 1,079, 108 to 130 µs | 7, 1.5 to 1.7 µs |
| 1,000, log-uniform | 1,313, 202 to 288 µs | 1,313, 155 to 163 µs | 961, 119 to 136 µs |
| 1,000, uniform | 1,435, 219 to 259 µs | 1,435, 146 to 184 µs | 1,393, 173 to 208 µs |

Panes alone saved no delta, because the usual batch is full after 11 keys. So a job with panes gets batches of an eighth of the
`decoding` area, up to 8 MiB. That helps as far as the active keys fit one batch.

On three shared cores, the backlog above now takes 115 s with heaps of 512 MiB and 70 s with 2 GiB, in one run each. The 4,000
rows that I compared were exact. `braid run` prints the 2.8 million rows of its case in 11 s with 256 MiB.

## One record that exceeds the heap

With 64 such views and a key of 680 bytes, one record has 64 MB of deltas, and it ended workers of 512 MiB. A batch cannot end inside a
record, because R2 moves a cursor by whole offsets. Rejecting the record would make results depend on the heap, and refusing the job at
submission would also refuse the many jobs whose keys are short. So the source fails, with the cause, once one record's deltas exceed the
`decoding` area. A larger heap and `braid repair` then continue without loss. A backfill has since [replaced that failure](bugs/record-deltas-fail-source.md).
