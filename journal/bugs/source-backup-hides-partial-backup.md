# A lagging trim offset hid a partial task's backup

**Found by:** An independent tester (a model).

**How it showed:** A once repaired partial task was restored from a backup after Kafka had deleted later records. It skipped them, and a hot key's version fell from 31,029 to 28,861.

**Cause:** 134600ce recognized a backup by the source's stored trim offset, which lags the receivers' checkpoints.

**Fix:** That commit is reverted. No release contained it.

**Test:** `reproductions/operator/source-backup-hides-partial-backup`.

**Cost:** [The bug that it fixed](source-and-partial-backups-lower-hot-key.md) is open again.
