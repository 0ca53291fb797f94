# Variable-length rows

## Problem

A row was a fixed number of words, in the combiner, frames, tables, checkpoints and sinks. Text in `MIN`, `MAX` and
`LATEST`, sketches and user accumulators do not fit. The main job has none of them, and its CPU per event must not rise.
Checkpoints of the first release must still open.

## Options

Only the last one was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Fixed width at each aggregate's maximum | 4 KiB for the sketch of a key that has one user, and 16 KiB for a word of text. |
| A handle in a word, and an arena | Every copy of a row (snapshot, lookup, slot, eviction) would have to own or free the handle. |
| One mutable byte string for each row | A new latest text would move the sketch beside it, a merge needs a buffer for each thread, and a snapshot a deep copy. |
| A fixed number of immutable arrays (blobs) beside the words | Chosen. |

Blobs mirror words: null is their identity, and a row with slots has `fanOut` times as many. A side table by row number
holds them, so the hash tables did not change. A snapshot shares them with the table and the encoding thread. A merge that
changes nothing returns its input. The price is an allocation for each event and blob, and a copy whenever a blob changes.

Numeric `MIN`, `MAX` and `LATEST` stay in words, as a flag, a time and a value of which the lexicographic maximum wins.

The owner turns blobs into results. So a sink or an HTTP node gets 8 bytes for a sketch, and needs no user's jar.

The store estimated its changed bytes as the changed share of its rows. With a few large hot rows that is far too low, so
changed blob bytes are counted exactly. A read reply stops at 4 MiB of blobs, and the asking side repeats the rest.

## Figures

All are from 16 cores of a shared, busy machine. The main job's source, in CPU nanoseconds an event, with the commits
before the SQL work and after the blobs run in turn (each figure is the minimum and the median of 14 passes):

| | Before | After |
| --- | --- | --- |
| Decode and evaluate | 158/182, 174/235, 173/229 | 159/180, 178/214, 158/189 |
| Also route and combine | 376/437, 407/568, 365/434 | 361/466, 396/476, 381/477 |

The noise is larger than any difference. The owner's side was not timed separately. The bytes of a batch are the same.

`scripts/benchmark-aggregates`: one view by seller with a sink, 10M events, 1M possible sellers, one with 25%. The cluster
has two workers of two threads, and its time includes the submission. Single runs, after one warm-up job.

| Aggregates | `braid run`, 1,000 events | 10M events | Cluster | Its workers' CPU |
| --- | --- | --- | --- | --- |
| `SUM` | 0.8 s | 2.6 s | 1.9 s | 10.4 s |
| `MIN`, `MAX`, `AVG`, `LATEST`, a `DECIMAL` product | 0.8 s | 2.7 s | 2.7 s | 17.5 s |
| `LATEST` of text | 0.8 s | 2.8 s | 2.7 s | 16.5 s |
| `APPROX_COUNT_DISTINCT` | 0.7 s | 3.2 s | 3.6 s | 22.8 s |
| A user aggregate of 16 bytes | 0.9 s | 3.1 s | 2.9 s | 17.5 s |

The bad case is many large sketches in a small heap: `--events 30000000 --sellers 20000 --worker-memory 256m` took 11.9 s
and 91 CPU-seconds with the distinct count, against 4.6 s and 22 with `SUM`. The rows were exact. It was not profiled. A
sparse sketch is copied for every new value, so a mutable one in the owner's table is the first thing to try.

## Checks

Every fourth simulation seed has all aggregates. Its user aggregate keeps every argument, because a maximum or a sketch
would hide a doubled merge. Six mutations that drop or keep a blob in slots, snapshots, lookups, eviction, compaction and
restore were each caught within 24 seeds.
