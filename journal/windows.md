# Windows and their expiry

## The window is a key column

`window_start` is the last column of the encoded key, so routing, splitting, checkpoints and sinks needed no change, and
a task finds a key's time by parsing its last digits. A hopping event becomes one delta for each window. Panes (one
delta, merged on read) would be cheaper to write, but a window's row would then span several owners, and its version,
its result record and its unavailability would need a new protocol. They were not built.

The syntax is the table function of Flink and RisingWave. Other dialects' forms are refused with that spelling. A NULL
time rejects its record like any failed expression, because dropping it would be silent.

## What the horizon follows

Only the last option was built. The others were rejected on these cases, which `ExpiryScheduleTest` scripts.

| Option | Fails when |
| --- | --- |
| Wall clocks | One worker holds the source and the owner, and its clock jumps by a year. The horizon never falls, so the view would be dead for a year. Old events written to a running job all expire. |
| The highest timestamp | One event is from 2099. |
| A robust event time | A producer's clock is wrong. Or a backlog is out of order, and its result depends on the speed of the replay. |
| The minimum of a robust event time, `complete_through` and the owner's clock | A producer's and the workers' clocks are wrong at once. |

The price of `complete_through` is that nothing expires during a backlog. Ordinary rows then go to disk, but the rows of
hot windows stay in memory. We preferred that to a result that depends on timing.

A partition's time is the median of its last 5 records, decoded a second time after each fetch, so the decoding loop is
untouched. It only rises: with 10% very late events, the current median of one of 1,000 partitions would nearly always be
low. While the whole input is silent it stands still: see [silent-input.md](silent-input.md).

## Why expiry has three steps

The difficult part is the cut between a window's last row and its expired events. Every epoch has to make the same cut.

1. *Store the horizon, and apply it once that is confirmed.* An event between the capture and the confirmation is
   published in the row, and a successor counts it as expired too.
2. *Seal at the capture, if no key below is unconfirmed.* A producer that is stuck at one old time keeps a key
   unconfirmed at every instant, which stops expiry. And a late PUT breaks P2: epoch 1 seals, epoch 2 restores the
   checkpoint before and publishes a late event, the PUT lands, and epoch 3 restores the seal.
3. *Announce, seal, expire.* A successor that restores an announcement withholds those windows until two checkpoints of
   its own supersede any late PUT. Each step waits for two checkpoints, since a restore may fall back by one.

So a step of the horizon takes four checkpoints. They are the ordinary ones unless the horizon lags by a quarter of the
retention and 10 s. An idle task keeps checkpointing for as long as its horizon moves.

A partial task cannot know which of its events reached the owner before the seal. It reports the total of all its expired
windows, which no replay changes, and the owner subtracts the versions of the slots that it removed.

A rebuilt owner has lost its cuts. It takes the horizon from its partial tasks, which have discarded their rows. At
first it counted its whole replayed history as expired: the black-box check saw 52,949 in place of 13,707. Its count then
started again from zero, until [backups](rebuilding-expiry.md) made it exact.

## What the simulation found

| Finding | Change |
| --- | --- |
| The count fell from 84 to 83, because one notice overtook another. | The owner keeps the highest report. |
| After a planned move, withheld windows were unavailable for over 2 s. | A read or a sink that needs one causes checkpoints at once. |
| With credit for one byte and 64 KiB of memory, two seeds were still draining after 60 s, one of them without a retention. | Windowed seeds with those limits get the throttled timeout. |
| The mutation that seals before the barrier survived. | The script had delayed only the source of the hot events. It delays both. |
| **Lost events**, first in seed 8,527, after 5,500 seeds and all scripts had missed it. Expiry dropped the resident table's base while a checkpoint was being encoded, so that checkpoint lacked live rows, or the next brought expired ones back. | The base is dropped at the next snapshot. Six of 100,000 seeds had wrong rows or counts, and pass with this change. |
| The last late events were counted only after two checkpoints by age. | They cause checkpoints. |
| Eight windowed seeds of 100,000, all with 4 KiB of memory, do not converge in 60 s. Six do in 600 s. Seeds 41,387 (no retention) and 57,292 do not. | None. The cause is unknown. |
| In seed 8323432 a window expired 2.3 s early. The source and the owners were on a worker whose clock was 70 s ahead, when the final check produced events with future times. So both kinds of clock were wrong at once. | The check corrects the workers' clocks first. It had corrected only those that were behind. |
| With one row a frame and 4 KiB of memory, a restarted owner reported no count within 60 s (seed 1352). | None. The seed passes on later code. The likely cause is that the count waits for spilled rows. |

## Leaving the store

Compactions drop expired entries, but an idle or shrinking task would never compact. Storing each run's times would have
changed the format. A run is sorted by hash, so its first 255 entries are a uniform sample, and it is rewritten once
their median has expired.

Three workers ran 1 s windows by seller with a retention of 10 s, at 50,000 events/s for 150 s. Another 100,000 events
were 19 s late, and a worker was killed at 74 s. One run:

| Time | State memory | Disk caches | Object store |
| --- | --- | --- | --- |
| 32 s | 40 MB | 11 MB | 27 MB |
| 84 to 155 s | 39 to 44 MB | 8 to 13 MB | 36 to 53 MB |
| 46 s after the last event | 0.0 MB | 0.0 MB | 3.5 MB |

The store also holds 10 s of garbage. Its last 3.5 MB were four run objects, presumably compaction outputs that no
manifest had referenced, which only the listing every five minutes finds. The run ended before that. The topic had
2,028,621 rows whose versions added up to 7,500,000, and `expired_count` was 100,000. From Python, the last 10, 1,000 and
10,000 windows (all absent) took 9, 19 and 74 ms.

## Cost

The `sum` case of `scripts/benchmark-aggregates`, edited to select from `TUMBLE` (1 s) or `HOP` (1 s, 5 s) too, ran
three times in turn after one warm-up, on 12 cores of
an AMD EPYC whose other cores were overloaded, so the ranges are wide. Every sampled row was exact.

| One sum by seller | `braid run`, 1,000 events | `braid run`, 10M events | Cluster, 10M events | Its workers' CPU |
| --- | --- | --- | --- | --- |
| No window | 1.2 to 1.5 s | 3.9 to 4.8 s | 3.2 to 6.5 s | 11 to 20 s |
| Tumbling, 10 windows | 1.2 to 1.4 s | 4.8 to 6.4 s | 4.3 to 6.1 s | 16 to 23 s |
| The same with a retention | 1.4 s | 5.1 to 6.4 s | 4.2 to 5.4 s | 16 to 20 s |
| Hopping, 5 windows an event | 1.4 to 1.5 s | 10.1 to 12.1 s | 7.7 to 11.0 s | 38 to 51 s |

A job without windows pays a null check for each delta, and one byte in each row frame.
