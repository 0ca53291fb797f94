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
- An earlier release has left the row of a removed key in the topic, and an owner sends all its rows.

**Failed attempts:** The first version closed an edge for the rest of its subscription too. A snapshot can end with a notice, and the sink then compares
the next frame with a scan from before the lowered rows. That stopped a sink without a second loss in 3 of 2,500 damage seeds.
`rowAfterALoweredOneRevealsNoOtherLoss` is its schedule.

**What remains:** A second loss is not reported if its lower versions reach the sink while the gap is open. That normally lasts seconds, and longer while
one of the edge's tasks is down or cannot checkpoint. A gap does not name its keys, so the sink cannot tell the two losses apart.
`TruncationScheduleTest.openGapPermitsNoLowerVersionAfterAnotherLoss` is expected to fail: the topic falls from version 5 to 2. No fix was attempted.
