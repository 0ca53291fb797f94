# A backup needed records from before it

**Found by:** An independent tester (a model).

**How it showed:** Kafka had every record after a backup, but the repair needed `--accept-loss` and omitted 3,988 of them.

**Cause:** A source discarded the hot sets below its trim offset. Deriving the one of the backup's block again takes the block
before it, which Kafka had deleted.

**Fix:** A source keeps its hot sets back to Kafka's first record.

**Test:** `BackupScheduleTest.backupNeedsNoRecordFromBeforeItsCursor`.

**Cost:** A source holds up to 512 more hot sets in memory and in each checkpoint, within the same total of 4,096.

**What remains:** A backup still needs up to 4,095 earlier records if a partition's hot set has changed over 512 times within the
retention, or if the source was rebuilt or upgraded after the backup. The repair then names the loss.

Keeping every hot set would let a source's checkpoints grow with the retention. The receiver cannot store them instead: the next
block's hot set depends on records on both sides of its cursor.

Once the source's checkpoints and the earlier block are both gone, [no repair can be exact](accepted-gap-loses-more-than-kafka.md#why-no-repair-can-be-exact):
nothing tells whether a partial task has already counted a record after the backup's cursor. For a source that was not rebuilt, the limit of
512 is a choice. Any bound on a checkpoint's size has such a case, since an input can change its hot set in every block.

**Since the [automatic backups](../backups.md):** The retention margin and the committed group offsets include those records.
