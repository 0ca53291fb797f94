# A crash after the reset of a partial task stopped its owners

**Found by:** An independent tester (a model).

**How it showed:** A worker was killed soon after a partial task's rebuild with `--accept-loss`. The owners failed and needed a second
accepted loss, although no key had been split.

**Cause:** The [check for a checkpoint from before a reset](repair-ignores-reset-partial-task.md) caused this bug. It also refused an
owner's newest checkpoint, or the lack of one, until the next periodic checkpoint.

**Fix:** An owner checkpoints as soon as all its cursors have reached the offsets of the reset.

**Test:** `BackupScheduleTest.ownerRecoversExactlySoonAfterAPartialTasksReset` and
`ownerThatReachesTheResetOffsetLateRecoversWithoutAnotherRepair`, and `reproductions/operator/owner-crash-after-partial-rebuild-fails`.

**Cost:** Up to one more checkpoint of each owner for each reset.

**What remains:** An owner that starts between the repair and that checkpoint can still need the second acceptance. It cannot know
before its replay whether those offsets had split events.
