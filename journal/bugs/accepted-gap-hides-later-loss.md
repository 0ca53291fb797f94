# An accepted gap hid every later loss from the sinks

**Found by:** An independent tester (a model).

**How it showed:** A job had accepted a gap of deleted records. Later a power loss of the broker and the worker truncated published input.
A key fell from version 5 to 1 in the result topic, and the job was `running`. Without the earlier gap, the sink failed.

**Cause:** `Repairs.permitsLowerVersions` was true for all keys and for good once the job had any gap.

**Fix:** A sink task keeps a gap open only on the edges of the owners that it affects (`OpenGaps`). It closes an edge once the cluster state
records that the checkpoints of the owner and its partial tasks have passed the gap, and it has confirmed the snapshot of its current subscription.
The sink's own checkpoint record holds the number of closed gaps. A lower version or a removed key on a closed edge fails the sink. No format has changed.

**Test:** In `TruncationScheduleTest`, `gapOfASourcePermitsNoLowerVersionAfterAnotherLoss` and `gapOfASinkPermitsNoLowerVersionAfterAnotherLoss`.
`gapPermitsALowerVersionUntilTheOwnersCheckpointsHavePassedIt` tests the other direction. `reproductions/operator/accepted-gap-hides-later-loss`.

**Cost:** One more write of the cluster state after a repair. A sink can fail again for a loss that was accepted, and then needs another `--accept-loss`.
By a reading of the code, that takes one of these:

- A result partition loses the lowered rows or the tombstones.
- A slot with lost events falls only at its key's next event, and a snapshot includes that row.
- An earlier release has left the row of a removed key in the topic, and an owner sends all its rows. This was [fixed later](earlier-gap-gets-no-tombstones.md).

**Failed attempts:** The first version closed an edge for the rest of its subscription too. A snapshot can end with a notice, and the sink then compares
the next frame with a scan from before the lowered rows. That stopped a sink without a second loss in 3 of 2,500 damage seeds.
`rowAfterALoweredOneRevealsNoOtherLoss` is its schedule.

## Second fix: a loss while the gap is open

**How it showed:** A second loss was not reported if its lower versions reached the sink while the gap was open. That normally lasts seconds, and longer while
one of the edge's tasks is down or cannot checkpoint.

**Cause:** A gap does not name its keys, so the sink could not tell the two losses apart.

**Fix:** Every truncation raises a leader epoch. A repair therefore stores the leader epochs of all input partitions in its last gap. Before a sink task writes a lower
version or a tombstone on an open edge, it asks Kafka for them (`InputLeaderEpochs`), at a time after that snapshot's first frame. If one has risen, it fails.

**Test:** `TruncationScheduleTest.openGapPermitsNoLowerVersionAfterAnotherLoss`, and `reproductions/operator/open-gap-hides-later-loss`.

**Cost:** The job's topology grows by one number for each partition and lossy repair. A clean election in those seconds can need another `--accept-loss`.
While a sink task has such a row, it writes nothing until every input partition has a leader. An independent tester (a model) pointed out
that this blocks the rows of other owners too, so `TruncationScheduleTest.sinkWritesRowsOfOtherOwnersWhileAnInputPartitionHasNoLeader` is expected to fail.
By the code, the partition's source reports `kafka_unreachable` meanwhile, and the sink task names no cause. No fix was tried. The lookup cannot skip that
partition, which may have been truncated, and the sink learns of a lowered row only after it has encoded the frames of all owners into one transaction.

**Rejected by reasoning:** A flag in the owner's frames would be lost if the owner restarted again. A source's record in the cluster state could reach the sink after the rows.

**What remains:** A loss that no task notices is hidden if it precedes the repair of another gap on the same edge. Its leader change then precedes the stored epochs, like that of
an accepted truncation. `TruncationScheduleTest.gapPermitsNoLowerVersionAfterAnotherLossBeforeItsRepair` is expected to fail.
An open gap also hides a later loss if it has no epochs, as after an earlier release's repair, or unknown ones. `openGapWithoutLeaderEpochsPermitsNoLowerVersionAfterAnotherLoss` is expected to fail. No fix was tried.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. A sink now stops at every lower version, whatever gaps the job has, so it needs no leader epochs.
