# A backup that is restored after a lossy rebuild leaves the result topic wrong

**Found by:** An independent tester (a model).

**How it showed:** An owner was rebuilt with `--accept-loss`, and its earlier backup was restored afterwards. HTTP was exact again, but 29 of
120 keys kept the rebuild's lowered rows or tombstones in the topic (`reproductions/operator/backup-after-lossy-rebuild-skips-topic`).

**Cause:** The backup counts its rows as confirmed. The owner sent them again only if a gap ended after the restored cursors. A newer backup
after an older one with an accepted gap had the same effect.

**Fix:** An owner sends all its rows if its checkpoint is not the last one of the preceding epoch, the job has an input gap, and a repair has
named that owner in a gap, a rebuild or a rewind (`Repairs.mayCheckpointsDiverge`). The epoch that lowered the rows lies between the backup and
its restore, so such a backup is never from the preceding epoch.

Comparing the checkpoint's gap count with the job's would have been cheaper. But it misses a backup of the rebuilt task that is restored after the
exact one, and the reverse, since both know every gap. If such a backup has lower rows than the topic, the sink fails until the operator accepts the loss.

**Test:** `BackupScheduleTest.backupRestoresTheResultRowThatARebuildHasLowered` and the two tests after it. All seven cases failed without the fix.

**Cost:** The epoch is no proof of a backup. Such an owner's sinks also read their whole partitions after an epoch that wrote no checkpoint, or
after a fallback to the older checkpoint. Other owners, and restarts from the preceding epoch's last checkpoint, are not affected.

**Narrowed later:** That cost [stopped result topics](restart-rescans-result-topic.md) and [exports](resend-blocks-exports.md) after ordinary crashes. The owner now
also compares the gap counts, so one of the seven cases is an expected failure.

## What remains

By the code, the fix misses an owner that no repair has named. It would have to fall back across a source's gap, and then get its newer checkpoint
back before any source has trimmed beyond that checkpoint. That was not reproduced. Including it would have extended the cost to all owners of every job with a gap.
