# An owner published before its partial tasks could reveal a truncation

**Found by.** The developers (models), in [a review of changed tests](../changed-checks.md#a-violation-of-p2-in-topicchangetest).

**How it showed.** A partition was truncated and regrew while all tasks were down. The source and one owner returned first, without checkpoints
of the lost records, and published a row without them. Release 0.3.0 had waited for the partial tasks, whose checkpoints stopped the source.

**Cause.** With markers, an owner waits only for the partial tasks of split keys.

**Fix.** A restarted source reports `mayBeTruncated` if the partition's leader has changed since its checkpoint. It does so until it
hears from an owner that has kept running, or until all receivers have recovered. An owner that passes its barrier meanwhile waits for all its
partial tasks.

**Test.** `TopicChangeTest.ownerPublishesNothingWhileOnlyTheCheckpointsOfItsPartialTasksCoverTheLostRecords`.
`sourceStopsOnceAReceiverRestoresTheOnlyCheckpointThatCoversTheLostRecords` required the owner to publish without its partial tasks. Those now
return with it, without checkpoints, and the assertions are the same.

**Cost.** After a restart of a source and all owners together with a leader change, a partial task that is down keeps its owners unavailable.

## Three holes in that fix

- A source that checkpointed records of the new leader and restarted once more no longer saw the leader change. A source now stores the leader
  epoch that it has checked, and raises it only once a truncation is excluded.
- An owner that was itself waiting counted as one that had kept running, so a restart of its source ended the wait of its successor. A status now
  says whether its receiver still waits.
- If the partition had not regrown, a partial task's cursor was beyond the head. The task passed its barrier and released its owner before the
  source had failed. A head now ends no barrier until the source has checked every cursor that it knows (`TruncationEvidence`).

The developers (models) found the last two by reading the code. `TopicChangeTest` has a schedule for each of the three, and `specs/input-truncation.pml` a mutation.

## A partial task that outlives the election

The model assumed that the partial task is down during the election. One that outlives it sent its snapshot, and its status did not reach the restarted source.
Its owner then published after the source's wait of 5 s. A source that waited for every partial task would let one that is down block all owners.

**Fix.** After that wait, a source's progress lists the partial tasks whose cursors it has not checked. An owner takes no head from it while one of its own is listed.
That replaces the owner's wait for all snapshots, which only stood in for this check. A partial task that fails after the check now delays nothing.

**Test.** `TopicChangeTest.ownerPublishesNothingAfterPartialTasksOutliveATruncationAndThenFail` on a default topic, with a mutation. The model now lets the partial task run during an election.

## What remains

An owner waits for the other owners' cursors for [only 5 s](input-truncation-lowers-versions.md).
