# Backups of a source and an owner cross the source's gap without notice

**Found by:** An independent tester (a model).

**How it showed:** The input topic was recreated, and its gap was accepted while all checkpoints covered the old topic. A source and
an owner were then restored from older backups. The job ran without a second `--accept-loss`, and counted 19,485 of 22,000 events.

**Cause:** A source [checks a cursor against its gaps](backup-skips-source-gap.md) only if the cursor is below its trim offset. The
source's backup has a trim offset that is as old as the owner's cursor. The rebuild of another receiver also lowers the trim offset
for all receivers, which the script shows with `--rebuild`.

**Fix:** None has been tried, and the bug is open. Checking every cursor would also stop the receivers that cross the gap for the
first time. A gap would have to store each receiver's acknowledged cursor at its acceptance, which changes the cluster state.

**Test:** `reproductions/operator/source-and-owner-backups-skip-gap` is expected to fail.
