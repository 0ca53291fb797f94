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

**Second fix:** An owner that started between the repair and that checkpoint could still need the second acceptance. It now stops only if the
cluster state [records](../checkpoint-records.md) that its checkpoints had passed the reset, if a source refuses it, or if it has no checkpoint.
`ownerThatIsDownDuringAPartialTasksResetNeedsNoSecondRepair` tests that. A reset of an earlier release is recorded when the owner first runs
after the upgrade.
