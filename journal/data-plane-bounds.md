# Bounds that the simulation cannot see

## The problem

Seeds use short keys, a few thousand events and outages of seconds. So I read the data plane for
anything that grows with the size of records or the length of an outage.

| Finding | Evidence | Fix |
| --- | --- | --- |
| A batch was limited to 16,384 deltas, whatever their size. With 16 KiB keys that is 268 MB, and the transport throws at 64 MiB. | 10,000 such keys on two owners gave a packet of 33.6 MB in the simulation. | A batch also ends at 4 MiB. |
| A backfill's piece was limited to 32,768 records. The Kafka reader limits its queue in compressed bytes, so a piece could hold gigabytes. | Read from the code. `BackfillReaderTest` checks the new limit. | A piece also ends at 16 MiB. |
| A result transaction was limited to 16 MiB of frames, but its JSON is larger: up to about 130 times, for a one-byte count under a column name of 128 characters. | In `ResultEncoderTest`, at most 4 of 16 frames give as much JSON as all 16 have bytes. | The limit counts the JSON. |
| A restarted source measured its retention margin from the job's start offset until its next checkpoint. On a job older than the topic's retention, every restart would raise an alert. | -20 in `SourceLimitTest`, with nothing lost. | The checkpoint stores its predecessor's position. |
| A restoring task kept up to 100,000 messages, and each referenced its whole packet. | Read from the code. | It keeps a copy of the last message of each sender. |
| The hot sets grew for as long as any receiver was down. | Below. | Below. |

## Hot sets during an outage

A source kept the hot set of every block since the oldest acknowledged cursor, in memory and in each
checkpoint. Equal neighbours share an entry, which was meant to keep that small. But keys near the
2% threshold come and go. I fed the detector 20,000 blocks of Zipf keys (a million keys, two views):

| Exponent | Entries for each block | Stored bytes for each block |
| --- | --- | --- |
| 1.0 | 0.95 | 60 |
| 1.1 | 0.98 | 95 |
| 1.3 | 0.99 | 132 |

A partition with 750,000 events/s has 366 blocks a second. At 95 bytes, a task that is down for ten
minutes adds 21 MB to each checkpoint of that source, about once a second and on its event loop. A
failed task that waits a day for an operator adds 3 GB.

| Option | Verdict |
| --- | --- |
| Encode the differences between sets | Smaller, but still without a bound. |
| Drop what Kafka has deleted | Kept, but retention is days. |
| Keep only the newest sets, and derive older ones again | The oldest two may derive from records that Kafka has already deleted, as after an idle week. |
| Keep the oldest two and the newest, and derive those between | Chosen. |

The limit is 4,096 entries, or about 400 KB. A block's hot set depends only on the block before, so a
backfill that starts in the gap reads up to two more blocks once, and then carries its detector along.
Routing is unchanged (R1). The cost is up to two blocks of retention margin, which the metric
includes. Half of the seeds run with a limit of 3.

## On real processes

After these fixes, two jobs ran side by side on two workers, over 20,000 zstd-compressed records with
item ids of 16,000 bytes. One job had a single owner for each view. The other was cancelled halfway
and resumed. Both ended without lag, and the three keys that I read from each had exact counts.

## Not changed

- The Kafka reader decompresses when it is polled, so a backfill's decompression runs on the event
  loop, up to one piece in a step.
- `UnconfirmedRows.takeRows` copies the rest of its queue for each frame.
