# A deletion of a windowed view's objects went unnoticed at an upgrade

**Found by.** The developers (models), by reading the code.

**How it showed.** In the simulation, an owner restored a checkpoint with expired windows, and the cluster state had no record of it. All objects were deleted before its
second new checkpoint. It started from zero without a failure, and an expired window returned.

**Cause.** Earlier releases stored no [record of checkpoints](../rebuilding-expiry.md#deleted-objects), and an owner asked for one only after two checkpoints of its own epoch.

**Fix.** An owner that has restored a seal asks for the record when it starts. Without a seal no window has expired, so a replay is exact.

**Test.** `DeletionAtUpgradeTest.ownerFailsIfItHasRestoredASealSinceTheUpgrade`. The fix was not run on real processes.

**Cost.** None is known.

**What remains.** The deletion goes unnoticed if it precedes the owner's first start under this release. The store is then the same as that of a job that was upgraded
before its first checkpoint. Kafka need not differ either, because rows are published before any checkpoint. `DeletionAtUpgradeTest` has the expected failure.

**Failed attempt.** Every owner in a cluster state before version 4 counted as having checkpoints. A job that had run for 10 s under da05373 then failed after an ordinary
upgrade, with all four owners asking for a repair. It was undone, because it stops intact jobs.
