# A result partition that loses its tail

## The problem

A broker that is killed, or loses power, can lose the end of a partition that has no other replica. So can an unclean election. The
owners had been told that those rows were written, so a key without further events stayed wrong in the topic for good, while the job
said `running`. In one run, HTTP totalled 31,001 events and the topic 29,742.

## Detecting it

| Option | Verdict |
| --- | --- |
| The sink compares the end offset with its last one | Misses a loss while the sink is down, and a log that has regrown. Each initialization appends a marker, so a log regrows even without rows. |
| The sink checkpoints its position | A confirmation would have to wait for the object store, or a loss between the checkpoint and the confirmation goes unnoticed. |
| Read back the last confirmed record | Compaction may remove it, which looks like a loss. |
| Owners store the offset and the leader epoch of what was confirmed | Chosen. Kafka reuses an offset only under a new leader epoch, and `OffsetsForLeaderEpoch` survives compaction. |

The owner is the right place, because its checkpoint then describes itself: each row is either unconfirmed in it, or lies before its
position. What changed after the checkpoint is replayed and sent anyway. So, unlike [for the input](input-truncation.md), no
combination of failures loses the evidence.

Four details follow. `specs/truncation.pml` or a mutation shows that each is needed.

- An owner adopts a new position only after the sink has checked its old one, which is when the first frame is confirmed. Before,
  it took the offsets of any status.
- A produce response names no leader epoch. So the sink asks for the epoch after each commit, and treats a new one as a failed
  commit. That is one more small request for each transaction. It delays the confirmation, but not the rows.
- An idle sink asks every 4 s. As a side effect, it now notices a deleted topic too.
- A position names the epoch of its last record, and not the current one. Followers learn only epochs that have records, so two
  clean elections in a row would otherwise look like a loss.

## Writing the rows again

An owner does not know which of its rows lay in the lost tail. Storing each row's result offset would cost a word for each row, and
would change every row once more at its confirmation. So the owner sends all its rows, the sink scans its partitions from the start,
and it writes only the rows that are missing. That needs the [index on disk](sink-memory.md). Writing all rows without the scan would
be faster, but would repeat the version of every quiet key.

A recreated topic is now the same case: its positions belong to an older generation, so they count as lost. That removed the owner's
separate handling of it.

## A partition that loses its head

Rows that retention had deleted were first written again only if one coordinator process saw both the wrong settings and their
correction. A stored flag would still miss settings that were wrong between two checks, or while the cluster was down, and
`DeleteRecords`. So the evidence is the log start offset, which is stored together with the rebuild that it causes.

A topic of a view with a retention loses its head in normal operation. There the age of the first remaining record decides. If it is
younger than a window's lifetime, the deleted ones may have been too. After a long silence that causes one rebuild for each deletion, which
is right, since windows do not expire in silence.

## Rows of windows that have expired

An owner cannot write a row again that it has expired, and at first the job said `running` although the topic lacked it. The simulation's
checker excused every such row. It now excuses only those in a range of windows that the operator has accepted.

| Option | Verdict |
| --- | --- |
| Derive the rows again from the input | A replay cannot tell which late events a window had taken before its seal, so the row could differ from the one that consumers have read. |
| Report every truncation once anything has expired | With a retention of a day, the loss of ten seconds of live rows would need an operator. |
| Store the position at each step of the horizon | That position is a whole retention later than the rows, so most reports would still be false. |
| Store, for each partition, the earliest window end that was confirmed above each offset | Chosen. `WindowOffsets` keeps up to 16 entries, and merges old ones first. |
| Fail the sink or the owner | That would stop the rows that can be written again. The loss travels in the running owner's task report instead. |

The acceptance is a gap with a range of windows, so a restart that finds the same loss needs no second one, and a lower truncation does.
Three details each have a schedule in `ExpiredRowLossTest` and a mutation:

- A successor adopts its predecessor's horizon from the partial tasks. If its checkpoint still listed a window's row as unconfirmed, it
  dropped that row without knowing where it had been written. The horizon now also waits until the confirmations are in two checkpoints.
  Those are usually the checkpoints of the seal, so only a lagging sink adds any.
- After a loss, an owner has no confirmed position until its next confirmation. It now has the sink check the last retained entry, which
  finds a second, lower truncation in between.
- The [backup of the horizon](rebuilding-expiry.md) has one entry for each partition and the unaccepted losses, so a rebuild forgets neither.

A damage seed found one more case. Since markers, a successor can hear of a truncation before its partial tasks have reported its predecessor's
horizon. It then took the lost rows for live ones, and discarded them unreported when it adopted that horizon. It now reports a loss up to the
highest horizon that a predecessor can have had, which may name a sealed window whose row it still writes again.

## What remains

- A consumer that had read a lost row gets that version a second time. It never gets a lower one.
- A topic that a repair has replaced gets no rows of expired windows. That is not reported again, since its sinks have failed before.
- Changed rows of the affected owners wait for the scan of the whole partition.
- A checkpoint of version 1 or 2 has no leader epoch, so [all its rows are compared](bugs/result-loss-precedes-upgrade.md). That finds no lost row of an expired window.
