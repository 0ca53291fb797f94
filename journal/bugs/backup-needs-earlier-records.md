# A backup needed records from before it

**Found by:** An independent tester (a model).

**How it showed:** Kafka had every record after a backup, but the repair needed `--accept-loss` and omitted 3,988 of them.

**Cause:** A source discarded the hot sets below its trim offset. Deriving the one of the backup's block again takes the block
before it, which Kafka had deleted.

**Fix:** A source keeps its hot sets back to Kafka's first record.

**Test:** `BackupScheduleTest.backupNeedsNoRecordFromBeforeItsCursor`.

**Cost:** A source holds up to 512 more hot sets in memory and in each checkpoint, within the same total of 4,096.

**What that left:** A backup still needed up to 4,095 earlier records if a partition's hot set has changed over 512 times within the
retention, or if the source was rebuilt or upgraded after the backup. The repair then names the loss.

Keeping every hot set would let a source's checkpoints grow with the retention. The receiver cannot store them instead: the next
block's hot set depends on records on both sides of its cursor.

Once the source's checkpoints and the earlier block are both gone, [no repair can be exact](accepted-gap-loses-more-than-kafka.md#why-no-repair-can-be-exact):
nothing tells whether a partial task has already counted a record after the backup's cursor. For a source that was not rebuilt, the limit of
512 is a choice. Any bound on a checkpoint's size has such a case, since an input can change its hot set in every block.

**Since the [automatic backups](../backups.md):** The retention margin and the committed group offsets include those records.

## Pinned hot sets

Kafka deletes by time and ignores that margin, so a review kept the issue open. The source now pins the hot sets of each backup's block and of the next.
Later blocks derive from records after the cursor.

| Case | Rule |
| --- | --- |
| The source knows the backup's cursor | Both hot sets stay, in addition to the limits of 512 and 4,096. |
| The trim offset passes a checkpoint while it is being copied | The status that advances the retained cursor also names the copied one. |
| The source has restarted, and a receiver is silent | All restored hot sets below the trim offset stay. That offset cannot advance meanwhile, so they are bounded. |
| The source has discarded the set before it learned the cursor | An idle backfill derives it again, and the source then refreshes its own backup. |

Two simpler designs were rejected without a measurement. Keeping every set since the oldest backup takes up to 146,000 sets for each checkpoint, at a million records a
second. Deriving every missing set again, without the second rule, would make a busy source reread and back up after each slow copy of any receiver.

**Test:** `BackupHotSetTest`, in which Kafka deletes every record before the cursor. Each rule has a mutation. `specs/hot-sets.pml` has no backups, and so covers none of them.

**Cost:** Up to four more hot sets for each receiver, in memory and in the source's checkpoints. A source that is over a limit visits its receivers at each poll of its offsets. Neither was measured.

## What remains

The last rule takes time, in which Kafka can delete the sample. It applies only after more than 4,096 changes above the trim offset, so while a receiver is far behind or silent.

- The source could not keep that set. It did not know where the receiver would checkpoint, or where a silent one had. Keeping all sets breaks the bound on its memory, and
  waiting for the receiver stops the keys of all others (P3).
- Once the sample is deleted too, the set exists nowhere.
- The backup could wait for the derivation. The task would then have only its previous backup, which needs the same sample or earlier records.

A lagging receiver's replay derives the sets itself, so the source could keep them until that receiver's checkpoints have passed them. That does not close the case either.

| Design | History in which the restore still fails |
| --- | --- |
| Keep the derived sets, and send the records at once | The receiver checkpoints and backs up at a cursor. The source crashes before its own checkpoint, and Kafka deletes the sample before its successor has read it. The same happens without a crash if over 4,096 further changes precede the receiver's next status. |
| Save each derived set before sending its block | The store refuses the source's writes for a while, so the replay waits, and Kafka deletes the receiver's next record. Today that replay stays ahead of the deletion and ends exactly. This design would lose input without any damaged checkpoint. |

Every design either sends a block before its set is durable or waits, so it has one of those two histories. The first design would only shorten the time in which a deletion matters.
All these histories need a receiver that replays within two blocks of Kafka's first record. There, a backup that was taken two blocks earlier fails under any design, and backups are 15 minutes apart.

## The second reading

A second reader (a model) rejected that proof. In a third design, frames carry the hot set of their block and the sample of the next, and each receiver stores them with its cursors.
It does not wait, and the sets are durable together with the backup. Nor must the replay be close to Kafka's first record, since a later deletion can jump there.

The case is still no loss that Braid causes. Under every design a restore has a first needed offset, and stops if Kafka has deleted it. Here that offset is up to 4,095 below the cursor.
The retention margin and the committed group offsets include it, and the promises assume that Kafka keeps it. The third design would move it by two blocks, as a backup would that was taken a moment later,
and would add a sample for each partition to every receiver's checkpoints.
