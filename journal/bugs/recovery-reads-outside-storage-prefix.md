# A source's recovery read one object outside its prefix

**Found by:** An independent tester (a model).

**How it showed:** A source that was killed during a backlog requested an object under `source-0.flags/`, beside its `storage_prefix`. Deleting
such a flag together with the later checkpoints could also lower versions.

**Cause:** A flag [released an emit limit](coordinator-loss-stops-backlog.md) while no coordinator could write. It had a prefix of its own in order
to survive a backup's restore, and its absence made a successor trust the limit.

**Fix:** There are no flags. When a release is overdue, the source replaces both retained checkpoints and deletes those that hold the limit
(`OverdueRelease`). Only then does it pass the limit, which no further deletion can bring back.

**Test:** `BackupScheduleTest.versionsDoNotFallAfterAllObjectsSinceAnUnrecordedEmitLimitWereDeleted`, `specs/barrier.pml`, and
`reproductions/upgrade/recovery-reads-outside-storage-prefix`, which needs `strace`. `LocalRecoveryChecker` again permits only one prefix.

**Cost:** While no coordinator can write, each limit takes one more checkpoint and about two deletions in place of one PUT.

**What remains:** A backup can bring the limit back, which flags prevented. It must be of the crashed epoch, and replace the source's objects before
the next epoch loads them, while no coordinator has recorded the release. The documented restore of a failed task starts a later epoch, which trusts
no such limit. `versionsDoNotFallAfterABackupHasRestoredAnUnrecordedEmitLimit` is expected to fail. A timed-out PUT that lands after its object's
deletion has the same effect, if all later checkpoints are deleted too.

In that case the prefix and the cluster state equal those of a source that never passed the limit, so a successor that reads only them cannot tell.
It would have to read outside its prefix, or read every backlog to its end before any task recovers, or the source would have to wait for the
coordinators again. Each of those affects ordinary faults.

**Since the [automatic backups](../backups.md):** The source also backs up a later checkpoint before it passes the limit, and no successor restores one from before the backup. The test passes.
