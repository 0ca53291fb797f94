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

## What remains

- A consumer that had read a lost row gets that version a second time. It never gets a lower one.
- A window that expired in the owner before the loss was noticed cannot be written again.
- Changed rows of the affected owners wait for the scan of the whole partition.
- A checkpoint of version 1 or 2 has no leader epoch. Until the owner's next checkpoint, only a log that is still shorter than its
  offsets is detected, and a loss from before the upgrade is not.
