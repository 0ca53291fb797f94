# Backups of an owner and all its partial tasks return expired windows

**Found by:** An independent tester (a model).

**How it showed:** An owner and all its partial tasks were restored from backups that preceded an expiry. Without `--accept-loss`, a
window that had expired with version 200 returned with 250, in reads and in the topic. `expired_count` fell from 50 to 0.

**Cause:** Only the owner and its partial tasks store the horizon. Their backups agree with each other, so no report reveals that a
later horizon had taken effect.

**Fix:** A horizon takes effect only once the cluster state has [recorded](../checkpoint-records.md) it. An owner whose checkpoint and partial tasks
all precede the record stops with `EXPIRY_LOST`. After the acceptance it adopts the recorded horizon, so only `expired_count` is lost, and no
window returns. The same holds when all those tasks are rebuilt.

**Test:** `BackupScheduleTest.backupsOfAnOwnerAndAllItsPartialTasksReturnNoExpiredWindow`, `specs/expiry-deletion.pml`, and
`reproductions/operator/owner-and-partial-backups-return-expired-window`.

**Cost:** Each step of a horizon waits for a write of the cluster state, which all owners share.
