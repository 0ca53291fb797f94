# Skips: lost input without lower rows

## The problem

Up to release 0.4.1, `braid repair --accept-loss` stored a gap for any failure. A task that had published events of the gap and then restarted lost
them, so sinks had to write lower versions and tombstones, and had to decide which lower versions a gap explained. Seven known wrong answers came from
that decision or from replays across gaps, and each fix added a case: open gaps, their leader epochs, searches for removed keys, resets of partial tasks.
The simulation could not find them, because its checkers exempted every key with a lost event from P2 and P5.

## The decision

Under one job name no code lowers a row. A gap is stored only where every published event is in both checkpoints of its task (R14). Anything else is
refused, and the operator starts a new job.

| Option | Result |
| --- | --- |
| Keep lowering, and bound each gap's excuse by offsets | A sink sees versions, not offsets, so it cannot attribute a lower version to a gap. See [that bug](bugs/accepted-gap-hides-later-loss.md). |
| The source drains first and reports its failure afterwards | One receiver that is down would hide the cause for as long. |
| The source reports `failed` at once, and keeps serving (chosen) | No new task state or message. The diagnosis rises from `UNKNOWN` through `KNOWN` to `SAVED`. |
| The coordinator reads all receivers' checkpoints | 40,000 reads for each repair. The source already gets every retained cursor (R3). |

Receivers learn of the halt from the stored loss in the cluster state, and checkpoint twice at the minimum interval. Without that, a repair would wait
for up to two minutes.

## Where an exact head comes from

Kafka's end offset is no head after a truncation, and after a deletion no receiver can reach it.

1. The epoch had reached its first head, and had excluded an earlier truncation.
2. The cluster state holds an earlier epoch's head. A successor reads up to it, reports that it publishes, and reads on only when the loss is cleared.
   No replay task serves meanwhile.
3. The predecessor's final checkpoint. The design first took this from the record of a complete stop, but resuming the job clears that record before the source
   has looked at Kafka. An emit limit already has the needed rules (only a direct successor trusts it, and the cluster state releases it), so a final checkpoint
   stores the limit `position + 1`, which no backlog produces. `position` itself would not work at offset 0, where it equals "nothing released". This
   costs an idle source one more checkpoint in a stop, and an abandoned stop one checkpoint and one state write.
4. Every receiver has passed its barrier. Its cursor then covers all that it has ever published, so the highest cursor is a head. This was not in
   the first design. Without it, a second deletion just after a skip, or a poison record in a restarted source's backlog, would need a new job.

A source that crashes under load leaves its receivers at different cursors. If Kafka then loses the records between them, a skip could be safe with one
lowest cursor for each receiver. That would store a value for each pair of tasks, so it is refused.

## What follows

- Nothing at or after the head was ever routed, so a skip needs no margin for lost hot sets. It ends at the first record that Kafka has.
- Leader epochs never fall within one log. A batch with a lower epoch than the one before it is from a log that was lost and has returned, and stops the source.
  A truncation gap of an earlier release may not name the lost epochs. Until the source has read a record after such a gap, it takes only records of the current leader.
  That can stop a source after a harmless election, but cannot count a record twice.
- A mirror of a topic and a topic of new, equal events hold the same bytes, so no node can tell them apart. The operator states the offsets.
- A sink's scan of a replaced topic began at an offset of the first topic, and took the versions in its first request for 0. A replacement is always empty, so all its records count.

## Gaps of earlier releases

Such a gap can omit events that a task has published. The cluster state counted the gaps that a task's checkpoints had passed (`PassedGaps`), and only a state
before one of those was refused. A crash just after the repair, followed by the upgrade, therefore still lowered reads.

| Option | Result |
| --- | --- |
| Withhold reads until the sinks have compared the rows | A view without a sink has no evidence. |
| Stop only if the task has published events of the gap | Nothing stored says so. |
| Stop every task whose cursors precede such a gap, or whose slots precede a reset (chosen) | It needs no record, so `PassedGaps`, its count and a receiver's skipping of a gap are deleted. A job whose gap omitted nothing published can stop needlessly, and continues under a new name. |

That rule first stopped more tasks than it had to. Two kinds of gap cannot lower a row, and no longer stop a task (`ReplayCheck.mayHideEvents`):

- A source's gap with an empty range omits nothing.
- A receiver's gap for deleted or unreadable records only permitted a skip, and was stored for every partition that might need one. No receiver skips now, so the source supplies every record or refuses the replay.

If Kafka has deleted records after the task's cursor, the stop is necessary. In `GapAtUpgradeTest.ownerThatPrecedesItsStoredGapStops` the owner was down while they arrived. In
`ownerThatHasPublishedTheEventsOfItsStoredGapLowersNoRead` it served them to a reader, and crashed before a checkpoint. Its saved state and the gap are equal in both, and only the reader knows
of the row, because a read writes nothing and a view need not have a sink. Continuing breaks P2 in the second history, and the events exist nowhere. `submit --from` opens that state whole.

One case is left to try. If a source's own checkpoint still precedes its gap, its emit limit can show that no epoch has sent a record of the gap. That evidence lasts only until
the source's next checkpoints, and the receivers would need it in a message.

An earlier release could also leave a topic with the rows of another state of the same owner. The first fix took each epoch without a checkpoint for a restore, and
[scanned the topic after crashes](bugs/restart-rescans-result-topic.md). Now an owner with such a gap resends all rows until it has a backup, which it requests at once.
No later epoch restores a checkpoint from before the backup, so no further switch is possible.

`StoredGapIT` resumes four stores in which release 0.4.1 has accepted such losses.

## Checks

`specs/skip.pml` has 2.9 million states with 2 offsets, and each of its 8 mutations fails. With 3 offsets it has 51 million states, and passed once in 4 minutes.
Random truncations in the simulation now always remove a record that the source's checkpoints cover. Others can leave
[no evidence](bugs/input-truncation-lowers-versions.md) if all tasks crash, and the checkers no longer excuse that. Scripted schedules cover them.
