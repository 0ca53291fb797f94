# The per-task store: what is in memory, and what a run holds

## The problem

There are 40,000 stores, most nearly idle. A busy one changes 100,000 keys between two checkpoints a second apart. State
may exceed memory, and a restored task must consume before it has its state. All of it has to run on an event loop,
deterministically, under the simulation.

RocksDB owns its threads and files, so the simulation could not step it. [The comparison](#against-rocksdb) came later.

All timings below are thread CPU time from a throw-away driver, on a machine with 32 cores and a load average of 44 to
120. They only rank options. Rows have 6 words and keys 10 bytes, and updates are uniform, the worst case for caches.

## Decisions

**A delta row is reset when a snapshot captures it.** The alternative keeps the delta cumulative in memory, which needs
a second value for each row, or entries that say which older deltas they replace. With the reset, a run's entry is
simply whole or additive. The price is a race with a running lookup, whose list of runs predates the snapshot. The capture
therefore adds the delta to the lookup's sum. Restarting the lookup instead could starve it at one checkpoint a second.

**Lookups are state machines on the loop, and only reads leave it.** A background job for a batch of keys would need a
block cache to keep its progress between remote reads. A lookup that holds its own progress needs none.

**The download also fills the memory table.** If it completes without an eviction, a key without a row is new, and the
steady state touches no filter. The first eviction ends this for the epoch.

**Runs are sorted by hash.** The block index is then 16 bytes a block whatever the keys are, and merges compare longs.
There are no range scans to lose.

**Extendible hashing, and pages of 1,024 rows.** An insert rehashes at most 12,288 buckets and copies no row. Keys of up
to 16 bytes sit in the row, so an update touches one bucket and one row.

**Snapshots are copy-on-write,** with two alternating dirty flags, and 4,096 rows are copied in a step.

**Pinned rows never make a store full.** They are released only after the catch-up barrier, which needs input. So only
memory that a checkpoint frees can stop the input.

## Measurements

Four stores of 280,000 keys, with 100,000 updates for each checkpoint. Nanoseconds for an update, two alternating runs:

| Version | Merge | Capture, on the loop | Encoding and compaction | Longest step |
| --- | --- | --- | --- | --- |
| A list of dirty rows; an indirect sort, then encoding | 565, 589 | 281, 293 | 533, 565 | 1.8, 1.5 ms |
| A bit set of dirty rows; encoding, then a direct sort; output buffers sized in advance | 548, 554 | 151, 149 | 415, 409 | 6.9, 7.0 ms |

The bit set accounts for the capture column, since rows are now read in memory order. The sort and the buffer sizing
share the next column and were not measured apart. Sizing in advance was a mistake: a compaction is created on the loop,
which then zeroed 8 MiB. It was removed. Two later runs gave 147 and 150, 429 and 434, and longest steps of 1.3 and
1.5 ms, so the sort accounts for most of that gain.

One run with `-XX:+UseTransparentHugePages` gave 471, 133 and 376.

The merge is bound by its two dependent cache misses. The table alone takes 45 to 56 ns with 2,000 keys and 385 to 388
with 2,000,000. Hashing 32 keys, then touching their buckets, then their rows, before merging them, gave 178 to 186 for
the large table and 69 to 75 for the small one. That needs a batch call in `LazyTable`, which does not exist yet.

An idle store took 2,183 bytes of heap (10,000 stores, three checkpoints each). The accounted memory matched the heap
that closing freed: 191 against 192 MB, and 46 against 48 MB under eviction.

One store of 8,000,000 keys with a budget of 64 MB peaked at 54 MB. An update of an evicted key with a read of its row
then took about 7 µs on the loop and 2 µs in the background, with the disk cache in memory. The largest costs were the
block search and the scan of the block.

## What went wrong

- The first rate limiter gave each download a start time. A test that raised the budget found the waiting downloads
  still on the old schedule. Reservations are now positions in a queue that drains at the current rate.
- One seed then timed out waiting for keys. I guessed that repeated index fetches starved the download, and stopped
  charging them. The seed still failed. The cause was the test's own polling, which I had just made back off without a
  cap, to 30 s, while a loaded row is kept for a polling caller for only 0.5 to 1 s. The interval is now capped at 250 ms.
- Waiting lookups had no bound at first. A sink polls every queued row, so they could have outgrown the rows themselves.

The random test passed on its first run, so I removed 14 safeguards one at a time. The tests caught 13. The other was a
redundant condition, and is gone.

## Against RocksDB

`BRAID_JAVA_OPTIONS=-XX:+AlwaysPreTouch bin/braid-benchmark store-comparison --keys N [--rocksdb]`, with rocksdbjni
11.8.1. Both have 512 MiB and one updating thread. Keys have 32 bytes and a long tail. Each update also reads the row, and
every 500,000 updates a checkpoint goes to MinIO. RocksDB has Bloom filters, no log and no compression, and uses `get` and
`put`. A merge operator would not return the row, and `multiGet` was not tried. CPU time is the whole process's, with the
driver and the proxy. These are single runs on 32 cores with a load average of 36 to 90.

| | Keys | This store | RocksDB |
| --- | --- | --- | --- |
| Updates a CPU-second | 1 million | 454,000 | 76,000 |
| | 18 million | 102,000 | 51,000 |
| Updates a second | 1 million | 614,000 | 48,000 |
| | 18 million | 173,000 | 55,000 |
| First read after a restore, at 30 ms and 400 MB/s | 1 million | 378 ms | 975 ms |
| | 18 million | 298 ms | 3,223 ms |
| Resident memory of an idle task, two runs | | 77 and 91 KB | 219 and 237 KB |
| Open files of an idle task | | 0 | 7 |

The idle figures are differences over 200 tasks, and include the growth of the JVM and the proxy's log. They are upper
bounds: the heap of an idle store alone is the 2 KB above. A smoke run with 500,000 keys gave 548,000 against 89,000
updates a CPU-second, and first reads of 647 and 787 ms.

One run each with 1 million keys, on an idle machine and commit 0cd6b64:

| | This store | RocksDB |
| --- | --- | --- |
| Updates a CPU-second | 649,000 | 122,000 |
| Updates a second | 1,153,000 | 126,000 |
| First read after a restore | 231 ms | 417 ms |
| Resident memory of an idle task | 85 KB | 253 KB |

Alternating runs on 12 pinned cores of a busy machine gave 278,000, 416,000 and 321,000 updates a CPU-second, against 80,000 and
64,000. RocksDB's third run did not end within the time limit of the series.

The lead in updates shrinks from six times to two once the rows exceed memory. The first read is the difference that
grows with the state, since RocksDB needs all of its files. [rack-loss.md](rack-loss.md) has what large state changed in
this store.
