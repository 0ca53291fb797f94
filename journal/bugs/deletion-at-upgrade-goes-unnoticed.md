# A deletion of a windowed view's objects went unnoticed at an upgrade

**Found by.** The developers (models), by reading the code.

**How it showed.** In the simulation, an owner restored a checkpoint with expired windows, and the cluster state had no record of it. All objects were deleted before its
second new checkpoint. It started from zero without a failure, and an expired window returned.

**Cause.** Earlier releases stored no [record of checkpoints](../rebuilding-expiry.md#deleted-objects), and an owner asked for one only after two checkpoints of its own epoch.

**Fix.** An owner that has restored a seal asks for the record when it starts. Without a seal no window has expired, so a replay is exact.

**Test.** `DeletionAtUpgradeTest.ownerFailsIfItHasRestoredASealSinceTheUpgrade`. The fix was not run on real processes.

**Cost.** None is known.

**What remains.** The deletion goes unnoticed if it precedes the owner's first start under this release, and the job's consumer group has no readable offset above its start. The store is then the same as that of a job that was upgraded
before its first checkpoint. Kafka need not differ either, because rows are published before any checkpoint.

**Proof that the rest has no fix.** Take a job of a release that recorded nothing about checkpoints. Its input ends with a late event `e` of window `w`.

| | History A | History B |
| --- | --- | --- |
| Checkpoints | They are written, and all are deleted after the cluster has stopped. | No PUT of a checkpoint succeeds before the cluster is killed. |
| Window `w` | It expires. A read answers 410, and `e` is left out. | It stays live. The cluster is killed before it reads `e`. |
| Group offsets | Commits are best effort, and none succeeds. | Nothing is checkpointed, so none advances. |
| Correct after the upgrade | `w` stays expired. | `w` is served, and counts `e`. |

The cluster state, the empty prefixes, the input and the result topic are equal, because rows are published without a checkpoint, and an expiry
writes nothing to Kafka. Only the reader knows of the 410. No node can therefore give both answers. Stopping is right in A, but in B it stops an
intact job for good, which breaks automatic recovery and the promise that stored state opens.

**Behaviour.** The owner replays from the job's first record, and stops if Kafka lacks it. Each row then has all events of its last published
version, so no version falls and each event counts once. In A, `w` returns with `e`, and expires again.
`DeletionAtUpgradeTest.ownerWithoutACheckpointRecordReplaysAllInput` checks the replay.

**Failed attempt.** Every owner in a cluster state before version 4 counted as having checkpoints. A job that had run for 10 s under da05373 then failed after an ordinary
upgrade, with all four owners asking for a repair. It was undone, because it stops intact jobs.

**Second fix.** A reviewer noted that the proof needs a job without group offsets, and that most jobs have some. The second release and 0.3.0 committed only an offset that the
retained checkpoints of all receivers covered. So an owner of a view from before 0.4.0 that has neither a checkpoint nor a record now reads its group's offsets after its fence
(`GroupOffsetCheck`), and stops if one is above the start. No source overwrites them meanwhile, because a commit needs the backup cursors of all receivers.
No other task sends that request. The test is `DeletionAtUpgradeTest.groupOffsetsKeepAnExpiredWindowFromReturning`.
`StoredFormats3And4IT.groupOffsetsStopAnOwnerOfWindowsWhoseObjectsWereDeleted` runs it on real processes. Its first version failed, because the short recording of 0.3.0 has committed only the offset 0. It now commits one itself.

Kafka removes the offsets of a group without members after `offsets.retention.minutes`, and refuses them without a permission on the group. History A then equals history B again.

**Third fix.** An audit noted that the proof takes a stop to be for good, which it need not be. An owner that finds no group offset at all now stops with `EXPIRY_UNKNOWN`. The operator knows
which history it is, and `braid repair` records that no window has expired, after which the owner replays. The tests are `DeletionAtUpgradeTest.ownerWithoutGroupOffsetsStopsInPlaceOfReturningAnExpiredWindow`
and `repairConfirmsTheReplayOfAnOwnerWithoutGroupOffsets`. It costs one command for an intact job from before 0.4.0 that has an owner without a checkpoint, and no group offsets.

A group that has only the start offsets still counts as history B. That is wrong if every later commit of history A has failed.
