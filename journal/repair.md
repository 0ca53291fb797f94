# Ways out for a task that has stopped

## The problem

27 statements threw a `PermanentFailureException`, which stops a task. Only the function jars and a compaction policy
could be corrected. For every other cause, the operator had to delete the job and lose all its keys. A row above the result
topic's message size did not even stop its sink, which initialized its producer again without end.

Options that are not marked as tried were compared by reasoning through schedules.

## Deciding what to do

A failure carries a `Diagnosis`: a kind and an offset range. A coordinator then reads Kafka's bounds, a pure function
(`RepairPlanner`) derives the new topology, and one compare-and-swap stores it with the failed tasks' next epochs. It is
refused if one of them has had another epoch meanwhile, because the plan relies on what a source cannot have sent.

Letting the operator type offsets was rejected: a wrong one counts events twice. So was a command that repeats
`--accept-loss` until the job runs, since it would accept losses that nobody has seen.

## Rebuilding

A rebuilt task gets a new storage prefix. Deleting the old objects would race with a late PUT, and would destroy the
evidence. Its sources lower their trim offset and backfill, after any ordinary recovery. R7 and R10 then keep P2 unchanged.

`braid repair` of one aggregate task of the main job took 1.0 to 1.7 s after 1 million events, and 2.2 to 3.5 s after 20 million.
Each is three runs with four workers on 12 cores of a shared machine, and includes the command's start. The sources' buffers
may have served a part. The view's export was identical before and after.

A partial task whose input is gone has three options:

| Option | Verdict |
| --- | --- |
| Replay what is left, and replace the owners' slots | Loses most of the history of the hottest keys, although the owners have it. |
| The same, but keep the higher version | Hides new events until the task has overtaken its old count. |
| Start at the input's end, and let each owner add its slots to its own aggregate | Chosen. It loses only the outage. An owner stores one counter for each candidate, so that it adds them once. |

## Gaps and R1

| Case | Design |
| --- | --- |
| Only a receiver needs the records | It may skip to the offset that the source names in its refusal, within the stored range. Routing is unchanged, and the source does not restart. |
| The source needs them | It omits the range in every read, and no key is hot until a whole block has been read again. |
| Kafka reuses offsets | Tasks continue at `generation * 10^15 + offset`. Cursors only rise, so no receiver restarts, and no format changes. Resetting cursors would have needed a global barrier. |

The records just after a gap are the difficulty. An earlier epoch may have sent them to a partial task, by a hot set that
derives from the missing records. A replay would send them to the owner too. So they are only sampled, up to the lower of
two block boundaries and what any epoch can have sent. A source that fails while it reads live knows that bound and loses
nothing more. A restarted one knows only Kafka's end, and loses up to 4,095 more offsets. The receivers' cursors would give a
tighter bound, but a late PUT can raise a stored cursor afterwards.

## A new result topic

The sink reports offsets of the next generation, and that alone makes an owner send all its rows. The value of a cleared
spill mark depends on the generation, so every row is marked at once, and the existing scan for spilled rows finds them. Owners
do not restart, and reads go on. A topic with more partitions is refused: a key's old row would stay in its old partition,
and a consumer could read it last.

An oversized row stops the sink task. Leaving it out would make the topic wrong without notice. The broker's answer decides,
not the cached setting, so a repair works at once after the limit is raised.

## What the simulation found

The first version failed 65 of 400 seeds with damage. Most were errors of the simulated Kafka and of the checker. These were real:

| Finding | Fix |
| --- | --- |
| A backfill across a gap asked for a hot set that was discarded, and crashed. | It asks for none where no key is hot. |
| After a recreation, offsets below the job's start offset mapped to the old generation. | Such a gap starts at 0. |
| After a loss, the sink dropped a row with new events, because its version was below the topic's. | It compares the last value in place of the highest version. |
| That fix (tried) decided when the scan started, which can be before the repair. 5 of 400 seeds still failed. | The sender marks each row frame with `mayDecrease`. Owners use the same flag for slots. |
| A recovering task waited for a head that Kafka had truncated, and never failed. | A source also compares its head with Kafka's end, and a barrier takes the lowest head. |
| Found by reading: the fill of an added sink and the scan for a new topic could both send one version. | A new topic ends the fill. |

## What remains

- Without a backup, an aggregate task cannot be rebuilt exactly once retention has passed the job's start, which is normal for an old job. The
  result topic has its rows, but not their cursors or accumulators.
- An idle sink notices a deleted topic only at its next row.
- Between a truncation and the fetch that reveals it, `complete_through` can pass a new record at a reused offset. One of
  2,000 seeds showed that.
