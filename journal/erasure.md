# Erasure

## The problem

A seller can demand deletion, and the counters cover years. No view could drop a key, and a deletion outside the input would be undone by the next replay.
The rule is R18, and the manual is `docs/erasure.md`.

## Options

The rejected ones were not built, unless a row says so.

| Question | Options | Choice |
| --- | --- | --- |
| How is an erased row stored? | A flag word, or the version 2^62 with zeros | The version. Rows keep their width, and every comparison of versions (P2, `min_version`, the sink's scan, the version check) already treats the erasure as the last one. |
| Must the record pass `WHERE`? | Yes, or no | No. `WHERE type = 'payment'` would otherwise drop every erasure without a sign. The compiler wraps the filter in a `CASE`. |
| How does a sink avoid a second tombstone? | (a) Drop the deltas of a row that is erased in memory. (b) Keep all erased keys in memory. (c) Store the confirmation in the row. | (c). With (a), each event of an evicted row causes a tombstone. (b) grows for ever. The confirmation is an offset of the sink's mark, so a new mark generation voids it, and a topic that has lost the tombstone gets it again. |
| What does an owner do with an erased row of a partial task? | Ignore it, or erase its own row | It erases. Its barrier's heads can precede the erasure while the snapshot follows it, and the old slot would then lower a published version. |
| When do older entries leave the store? | (a) With ordinary compactions. (b) Track the runs that have erasures. (c) Merge all runs periodically. | (c). Size-tiered compaction never reaches the oldest run of a slowly growing task. (b) needs a stored flag, and misses the later events of an erased key that is not loaded, which are stored as plain deltas. The period keeps (c) near 8 KiB/s a task, about what compactions write at 100 events/s. |
| Windows | Erase the record's own windows, broadcast to all owners, or refuse | Refused. The first looks like an erasure of the seller and is none. The second needs a stored set of prefixes on every owner, and changes the count of expired events. |
| Adding the option to a stored view | A switch at a stored offset, or refuse | Refused. A record that now passes `WHERE` changes the hot-key sample, so a replay would route counted events differently (R1). |

## What the tests found

- The fill of an added sink took its keys from the export's page, which omits erased rows. A row that an earlier epoch had written would have stayed in the topic. 29 of the first 150 seeds failed on it.
- The columnar path was added at the same time, and left out every job with the option. It now evaluates the condition as one more selection, for views without `WHERE`.

After the fix, 210 seeds and 150 seeds with damage passed. `ErasureScheduleTest` searches all stored objects for a text of the erased rows.

## Figures

A local cluster with two workers, one coordinator, the broker and the load shared three cores. The main job ran at 20,000 events/s, with the option on `sellers`.
A client erased the 150 busiest sellers, the hot one first, in three rounds of 50, while their events continued. Times are from Kafka's acknowledgement, in ms.

| Round | First 410, median and maximum | Tombstone, median and maximum | Records after a tombstone |
| --- | --- | --- | --- |
| 1 | 22, 56 | 88, 230 | 0 |
| 2 | 15, 68 | 73, 188 | 0 |
| 3 | 15, 61 | 87, 181 | 0 |

Before the erasures, 100 files of that cluster had a text from those sellers' rows. Ten minutes after them, only three objects of one backup had it, and none after `braid backup`.
The periodic merge has not been timed on large state.

A view without the option pays one test of a final field for each merge. `braid-benchmark source-cost` could not resolve that on a busy machine, whose runs fell into two groups.
These are the least nanoseconds for each event, in alternating runs:

| Seed | Built without the tests | `--job main` | `--job erasable` |
| --- | --- | --- | --- |
| 21 | 380 | 389 | 381 |
| 22 | 206 | 218 | 406 |
| 23 | 350 | 219 | 219 |
