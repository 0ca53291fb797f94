# Recovery while a source is down

## The problem

R7 makes a recovered task ask every source for its head, and replay from each. So an owner that restarted while one source was held for
20 s was unavailable for those 20 s, although the owners that had not restarted went on publishing. A source that has `failed` stays down
until an operator acts, and every owner that is moved or restarted meanwhile is lost too. By R1, the deltas do not depend on the source
task: any worker can derive them from Kafka.

The danger is the head. If one sender replays up to offset 110, the owner publishes and crashes, and another sender then reports a head
of 100, the owner's successor publishes less than readers have seen.

## Options

Only the last was built. The others were rejected on paper.

| Option | For | Against |
| --- | --- | --- |
| Each receiver reads Kafka itself | No sender is needed. | A rack's 300 tasks decode the same records 300 times, and each head must come from Kafka, also for healthy sources. |
| A replay task on any worker, with a stored appointment | It does not need the source's worker. | It adds a task kind, a stored format and a write to the store before the first frame. The appointment voids the source's heads and emit limits, and needs a fence of its own before they count again. A head from Kafka for each recovery makes the replay as long as the outage. |
| The source's next epoch, in a replay-only mode | R6 and R7 apply unchanged. | `epoch` would rise twice for one restart. The epoch in between also breaks the chain by which a successor trusts an emit limit, and a stuck restore would be abandoned to start it. |
| **A replay task inside the source's current epoch** | It has the epoch's address, lease and fence. Coordinators, placement and stored formats stay as they are. | It needs the source's worker. |

The last objection is weak, because a source whose worker is lost gets another worker within a lease, and its restore is one small object.

## Why it is safe

An epoch's head must be at least all that any epoch has sent. The replay task keeps that true in two ways.

- **The source task has a head.** The replay task takes that head and never passes it. It therefore stays below the source's emit limit,
  its proposed rule switch, and the `sentOffset` on which a repair relies.
- **The source task has none.** Then this epoch has stored no limit and proposed no switch, and its successor will ask Kafka. The replay task
  asks Kafka after the fence, as a source would. If the source task starts later, the replay task ends first, and the source raises its
  head to the highest replayed offset. Without that step, the inherited emit limit is exactly the head of 100 above.

Raising the head to the replay task's own head would have been simpler. During a backlog that head is hours away, so one slow restore
would have cost the emit limit's whole benefit.

The coordinators used to take a `FAILED` report as a fence when a job was cancelled. A failed source now still sends, so they wait for
its `STOPPED` report.

`specs/barrier.pml` checks these clauses with `REPLAYS`, and each of its six new mutations breaks an assertion. I expected one source failure to
show that a replay task must end with its epoch. It takes two, because a first epoch never asks Kafka for its head.

## Details that mattered

- **Only recovering receivers are served.** Their status says so. An outage without a recovery decodes nothing.
- **The head is taken at the start of the outage**, and not at the first recovery. Otherwise an owner that restarts an hour into a failure
  would replay that hour.
- **A held or failed source leaves its head, hot sets, leader epochs and trim offset** to the replay task, but no deltas, and nothing to its
  next epoch. Without the hot sets, a replay needs the previous block, which Kafka may have deleted within the documented retention margin.
  Without the leader epochs, a hold would hide a truncation.
- **A replay task without that information** takes the leader epochs from all receivers' statuses, and refuses any record below its head that a
  later leader wrote. When it cannot read a record, the receiver waits and does not fail, since the source's checkpoint may still serve it.
- **A subscription belongs to one sender.** Source task and replay task count credit separately, so a frame from the other one makes the
  receiver subscribe again.
- **A recovering receiver repeats its status** at the notice interval. A source that is held in the middle of a replay would otherwise
  be replaced only at the next periodic status, which takes 2 s, and 18 s in the largest jobs.

## Measurements

These are single runs on a shared, overloaded machine, so they are only hints. The cluster had 3 workers on 3 cores, 4 partitions and 20,000
events/s. The time runs from the restart of the hot key's owner until a read of that key succeeds.

| One source is | Before | After |
| --- | --- | --- |
| Running (the JVM's first recovery) | 0.43 s | 0.45 s |
| Held for 20 s, since 1 s | 19.3 s | 0.37, 0.24 and 0.16 s |
| Failed with corrupt checkpoints | Not measured; it lasts until the repair | 0.09, 0.09 and 0.06 s |
| Failed, and the owner's worker is killed | The same | 0.97 s |

## What went wrong

- Six seeds timed out while they waited for retention. The simulated Kafka assumed one connection for each loop and partition, and
  added the source's margin to the start offset that the replay task had seen. The fault was in the simulation.
- `slotWithLostEventsTakesARowOfALowerVersion` relied on a held source to keep an owner's cursor low. It now also holds that source's fetches.

## Two faults of a replay without the source's checkpoint

**A double count.** Only the source's checkpoint knew of the records that a truncation had removed. The replay task sent their replacements. The
source then started and reported `TRUNCATED`, which means that no task has any, so the repair read them again. Damage seed -808845 found it.

| Option | Verdict |
| --- | --- |
| Ask the receivers before reporting `TRUNCATED` | One that is down may have the replacements in its checkpoint. |
| Report `DIVERGED` for every truncation that a source finds at its start | It is safe, but that repair skips all input up to the time of the repair, also when no replay task has run. |
| Replay nothing new from a leader that no source task has read from | Chosen. It costs availability only if an election falls between the last record that any task got and the replay's head. |

**A start from zero.** Without the trim offset, a replay task served an owner whose objects were all deleted. The stored record that a task has
checkpoints did not prevent that, since only owners with a retention have one.

| Option | Verdict |
| --- | --- |
| Store that record for every receiver | It is complete, but each task's first checkpoints would change the cluster state, which every worker then gets. Not built. |
| Never serve a cursor at the start offset | Built first. It failed `headOfASlowSourceCoversWhatWasReplayedBeforeItsStart`, because a job's tasks have no checkpoints in its first minute. |
| Serve it only once some receiver in its first epoch has acknowledged nothing | Chosen. The source has then trimmed nothing, so it would serve that cursor too. |
