# Backups of an owner and all its partial tasks return expired windows

**Found by:** An independent tester (a model).

**How it showed:** An owner and all its partial tasks were restored from backups that preceded an expiry. Without `--accept-loss`, a
window that had expired with version 200 returned with 250, in reads and in the topic. `expired_count` fell from 50 to 0.

**Cause:** Only the owner and its partial tasks store the horizon. Their backups agree with each other, so no report reveals that a
later horizon had taken effect.

**Fix:** None has been tried, and the bug is open. The horizon cannot be restored, because every copy is gone. The repair could name
the loss, as it does when all those tasks are rebuilt, but only for backups that a source refuses. The others need a record of the
horizon outside those tasks.

**Test:** `reproductions/operator/owner-and-partial-backups-return-expired-window` is expected to fail.
