# Backups of a source and an owner cross the source's gap without notice

**Found by:** An independent tester (a model).

**How it showed:** The input topic was recreated, and its gap was accepted while all checkpoints covered the old topic. A source and
an owner were then restored from older backups. The job ran without a second `--accept-loss`, and counted 19,485 of 22,000 events.

**Cause:** A source [checks a cursor against its gaps](backup-skips-source-gap.md) only if the cursor is below its trim offset. The
source's backup has a trim offset that is as old as the owner's cursor. The rebuild of another receiver also lowers the trim offset
for all receivers, which the script shows with `--rebuild`.

**Fix:** Each receiver has the cluster state [record](../checkpoint-records.md) how many gaps both its retained checkpoints have passed. A successor
whose cursors precede one of those stops, whatever its sources know. The repair names all gaps of the task's replay again, also those that were
accepted for an earlier backup, and clears the record.

**Test:** `BackupScheduleTest.backupsOfASourceAndAnOwnerNeedAnAcceptedLossEachTimeTheyCrossAGap`, and
`reproductions/operator/source-and-owner-backups-skip-gap`, also with `--rebuild`.

**Cost:** Each receiver writes up to two more checkpoints for each gap, and the coordinators store its record.

**Limit:** The record follows a receiver's crossing of the gap by about 3 s. A backup that is restored before then needs no second acceptance.
The first one has named those records, "unless a checkpoint covers them".
