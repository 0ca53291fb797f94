# A partial task's backup from before its reset counted events twice

**Found by:** An independent tester (a model).

**How it showed:** A partial task was rebuilt with `--accept-loss`, and later restored from a backup that was older than that. A
key with 42,179 events was published with 48,349.

**Cause:** The owners had frozen the task's slots at the reset, and added the restored rows to them.

**Fix:** A checkpoint [names the task's number of resets](foreign-backup-accepted.md), so such a backup is unreadable. One of an
earlier release is refused because its cursors precede the reset.

**Test:** `BackupScheduleTest.partialTaskRefusesItsBackupFromBeforeItsReset`.

**Cost:** None.

**What remains:** A backup of an earlier release is still accepted if no input arrived between it and the reset.
`BackupScheduleTest` has an expected failure for that case.
