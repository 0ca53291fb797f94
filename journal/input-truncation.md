# An input partition that is truncated and regrows

## The problem

An unclean election or a lost disk can remove acknowledged records, and Kafka then reuses their offsets. A running
reader noticed that, because each fetch names the leader epoch of the last record. A new reader named none. So if the
partition regrew past the job's cursors while its source was down, the job kept the lost events, skipped the new records
at the same offsets, and reported nothing. This was found by reading the code.

## What Kafka offers

From Kafka 4.4's `Partition.readRecords` and `LeaderEpochFileCache.endOffsetFor`:

- A fetch with `lastFetchedEpoch` runs the same lookup as `OffsetForLeaderEpoch`. It answers with a diverging epoch if
  the log lacks that epoch, or if the epoch ends before the fetch offset.
- If retention has deleted the whole epoch, it counts as ending at the log's start. A reader there is not refused.
- Each batch carries the epoch in which it was written.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Store the epoch of the source's position only | Not enough. The source's checkpoint can be a minute old, and receivers are ahead of it. An unclean election loses the last seconds, which lie in that gap. |
| Stop at any leader change during the downtime | A clean election is routine, and the client cannot tell the two apart. |
| Give each cursor an epoch, and call `OffsetForLeaderEpoch` for each | One more request on a recovery's critical path, repeated for each late subscriber. |
| Give each cursor an epoch, and compare it with the epochs that the source reads anyway | Chosen. No request, and one byte in each frame, status and stored cursor. |

The source keeps the epoch of every offset from its trim offset on (`LeaderEpochHistory`), and checks three things. Its
first fetch names the epoch of its stored position. Each backfilled batch must have the recorded epoch. A receiver gets no
frame unless the epoch of its cursor equals the recorded one. Each check has a test in `TopicChangeTest` and a mutation.

The source stops, and not the receiver. A stopped receiver could later restart from a checkpoint before the truncation,
and would then publish less than before.

## What remains

If the source and every task that had applied the lost records fail too, and no checkpoint covers those records, nothing
of them is left to compare. Noticing that would need a durable write before each publication. A checkpoint of the first
release has no epochs, so its cursors are unchecked until they advance. The checkpoint of a task that is down
is compared [only when that task returns](changed-checks.md#a-violation-of-p2-in-topicchangetest).

## A second truncation below an accepted gap

One of 10,000 damage seeds counted three events twice. A source whose checkpoint lay inside an accepted gap forgot all its leader epochs, also
those before the gap. After a second truncation, its backfill sent the new records under their reused offsets before the check of the gap had
failed. The next repair then read them again. A source now forgets only the epochs from the gap's start on. Holding the backfill until the gap
is checked would have passed that seed too, but not a truncation just after the check.

Another seed lost records silently. After a `diverged` gap, reading resumes at a Kafka offset for which no leader epoch was stored. If the
partition was truncated below that offset and regrew while the source was down, the new records below it were skipped. Such a gap now stores the
partition's leader epoch at the repair. The first suspect was the replay task, which had sent the frame across the gap. Seeds with
only truncations and frequent outages of sources reached this case in 2 of 2,000 runs, and ordinary damage seeds in about 1 of 40,000.
