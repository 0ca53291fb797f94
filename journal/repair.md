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

## What 10,000 damage seeds found

On f62751a, 29 of the seeds from -7010000 to -7000001 failed. Causes were taken from the traces and the code. A seed's trace changes
with the code, so the evidence for a fix is a scripted schedule or the disappearance of its kind from later ranges.

| Seeds | Cause | Fix |
| --- | --- | --- |
| -7001171 and three more | A partition was truncated and regrew while a fetch was delayed. Its end offset was not above the source's position, so `complete_through` advanced. | With the offsets, the monitor asks where the epoch of the last read record has ended. |
| -7002012 | A receiver's cursor lay beyond the head of a restarted source. | Such a cursor takes no `complete_through`. |
| -7008332, -7006075 | A second, lower truncation came between the diagnosis and the repair. The reader after a gap has no epoch, so new records were **skipped without notice**. | A gap stores the epoch before it, and the source checks that before it reads. Checking in the repair would have left a race. |
| -7000206, -7004792, -7004884 | Every task that knew the lost records had restarted, so no gap existed (yet). The sink dropped the new row, because the topic had that version. For -7000206 this is inferred: its trace has a truncation and no gap. | The sink always compares a key's last value, and no longer its highest version. |
| -7009904 | Events counted twice. Inferred: a rebuild's backfill read replacement records below the offsets whose epochs the source still knew. | Epochs never fall, so the first known one bounds the earlier ones. |
| -7007375 and two more | Only unread records were lost. A pending time mark above the new end blocked all later marks. | A newer mark removes higher ones. |
| -7009761, -7003873 | A reset partial task never checkpointed while its cursors stood still, so its input was never released. | It checkpoints. |
| -7001265 and six more | A fault of the simulation: it added a view with the start offsets of a topic that had been recreated. | It uses the new topic's. The coordinator also refuses an update that races with such a repair. |
| -7009243, -7004952 | The simulated log kept offsets unreadable through a truncation, and the planner accepted a gap beyond the log's end. | Both |
| -7004079, -7003522 | A fault of the checker: a running task read an object that the damage had destroyed, and restarted before it failed. | Damage seeds permit that restart. |
| -7000384, -7005785 | A slow rebuild, not a wrong one. | See [simulation.md](simulation.md). |

The first version of the epoch check made 2 of 20,000 seeds repair the same truncation for ever. A checkpoint's epoch history also covers
records that were polled ahead of its position, and so could reach into a gap that the position did not.

One of the next 20,000 seeds, -8322752 on 3348754, showed the sink's fault in an owner. Its stored slot counted lost events, no cursor did,
and so the partial task's new row had a lower version and was dropped. Slots now compare values too, which made the flag `mayDecrease`
unnecessary. `specs/snapshots.pml` verifies P2 with a slot that every row replaces.

Of 10,002 further seeds on c4e0c5c, -61008757 failed. The partition was truncated *inside* an accepted gap, which then omitted the new
records at those offsets. A gap now also stores the leader epoch at its repair, and the source checks that this epoch reaches the gap's end.
Its script showed that one check is not enough: the first fetch after a gap names no epoch, so the check is repeated once after that fetch.
The next 10,000 seeds found two more faults. In -63006145 the new check held `complete_through` back when no record followed the gap. In
-63003899 a receiver's cursor lay inside a gap, where no epoch is known, and so hid a truncation before the gap. Earlier epochs now bound it.
