# A partial task's backup from before its reset counted events twice

**Found by:** An independent tester (a model).

**How it showed:** A partial task was rebuilt with `--accept-loss`, and later restored from a backup that was older than that. A
key with 42,179 events was published with 48,349.

**Cause:** The owners had frozen the task's slots at the reset, and added the restored rows to them.

**Fix:** A checkpoint [names the task's number of resets](foreign-backup-accepted.md), so such a backup is unreadable. One of an
earlier release is refused because its cursors precede the reset.

**Test:** `BackupScheduleTest.partialTaskRefusesItsBackupFromBeforeItsReset`.

**Cost:** None.

**Second fix:** An earlier release's backup was still accepted if no input had arrived between it and the reset. A reset task is empty at the
offsets of its reset, so it now refuses a checkpoint that has rows at exactly those cursors.
`partialTaskRefusesAnEarlierReleasesBackupFromJustBeforeItsReset` tests that.
