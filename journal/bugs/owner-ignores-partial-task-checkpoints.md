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

## What remains

As in 0.3.0, an owner does not wait for other owners, whose checkpoints stop the source only when they return. Otherwise one failed owner
would make the whole job unavailable after an ordinary restart of Braid and Kafka.
`ownerPublishesNothingWhileOnlyTheCheckpointOfAnotherOwnerCoversTheLostRecords` is the expected failure.

A source that checkpoints records of the new leader and restarts once more no longer sees the leader change.
`ownerWaitsForItsPartialTasksAfterTheSecondRestartOfItsSource` is the expected failure.
