# Bounding the memory of the sink path

## The problem

A sink that restarts reads its topic from the owners' scan offsets, and kept the version of every key that it found, at about 70 bytes
for a short key. After an outage of the sink, that is every key that changed. Workers of 512 MiB ran out of memory, and their successors
did so again. An owner's queue could also take the whole budget, and each frame and each checkpoint copied all of it.

## The written versions

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Scan once for each range of hashes that fits in memory | Quadratic: 30 scans for 7.5M keys. |
| Send spilled rows in the order of their hashes, below a stored limit, as an added sink's fill does | It bounds nothing after a rebuild, a fallback to an older checkpoint or a [truncation](result-truncation.md), where any row may be anywhere. |
| A Bloom filter | A false positive would lose a row. |
| A task store for the sink | It writes to the object store, and its lookups are asynchronous. The data is only a cache of the topic. |
| Sorted runs in the disk cache | Chosen. It changes no rule, and so covers all those cases at once. |

An entry has 32 bytes: two 64-bit hashes of the key, the version, and a hash of the value. One hash has a random seed, so nobody can
choose colliding keys. The other is the store's, so the rows of a spill arrive in the order of the file. Memory holds about 90 bytes for
every 8,192 keys. A scan that fits its buffer never touches the disk.

If the disk fails, the sink scans once for each frame and keeps only that frame's keys. That is quadratic, but right and bounded, and it
tries the disk again after 30 s.

## The owner

- The queue is a list of chunks, so a frame costs its own rows. It looks past at most 8,192 rows that are not loaded, except in a
  periodic full poll.
- A queue spills at 8 MiB (about 350,000 short keys), or at its share of the budget, even if the sink takes rows. That bounds what a checkpoint lists.
- An edge that kept spilling never raised its scan offsets. After an hour of overload, a restart would have read an hour of the topic.
  Now each finished scan of the store raises them to those of its checkpoint, and ends the snapshot. `specs/spill.pml` checks that.
- Marks became scannable only with a confirmed checkpoint, so spilled rows waited for the end of a store outage. A write to the local
  disk now serves as well.

## Wrong guesses

With 30M keys, all three workers ran out of memory after about a minute without any fault, before and after the changes above. The first
guess was that the scan for spilled rows kept loading rows into a full store. It did, but stopping it changed nothing. Counting rows showed
1.5M clean, unpinned rows in one store, which used 142 MB of a share of 19. The evictor visits 8,192 rows in a step, and none while a
checkpoint is captured. A saturated loop gave it about five steps a second, and input resumed as soon as the rows were clean. A store now stays
full until its evictor has caught up.

Stopping the scan whenever the store is full made each row wait for a checkpoint under the simulation's smallest budget, and 2 of 600
seeds timed out. It now stops after 1,024 rows.

The queue's limit was first four times `spillRowCount`. The simulation sets that to as little as 1, so healthy edges spilled, and 6 of
20,000 seeds broke P3: a spilled row waits for a checkpoint and a scan. That cost is real, so the limit is now one of bytes, which is what
it is meant to bound. Twelve more seeds timed out, partly because the scan paused for a retry interval after keys whose marks were already
cleared.

## Numbers

Three workers of 512 MiB, the broker and the producer shared three cores of a busy machine. Each key had one event, and one worker was
killed when 80% of the rows were written. These are single runs, with the earlier limit of 262,144 rows. Every run that finished had exactly one record for each key.

| Case | f62751a | Now |
| --- | --- | --- |
| 8M keys, sinks held for 50 s | Finished after 86 s. The reported crash did not occur in this run. | Finished after 82 s |
| 30M keys, no hold | All workers dead after 68 s, before the kill. The sinks had fallen to 30,000 rows/s. | Finished after 191 s, at a steady 160,000 rows/s |
| 30M keys, sinks held for 70 s | Not run | Finished after 185 s: 350,000 rows/s until the kill, and 120,000 after it, the scans included |

A key that already exists costs more, because its row has to be looked up on disk before it can be sent. After a backlog of 20M new keys and
12M changes to them, the topic was complete about 90 s after HTTP reads were. The two owners that shared a worker then sent 30,000 to 130,000
rows/s together, and their event loop spent most of its time in lookups.
