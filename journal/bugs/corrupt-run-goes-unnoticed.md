# A corrupt run went unnoticed until no intact copy was left

**Found by:** The developers (models).

**How it showed:** Both retained checkpoints reference most runs, so one corrupt run stopped the task at its next restore on
another disk.

**Cause:** A running task reads its runs from the disk cache, and never read the stored copy.

**Fix:** `RunScrubber` verifies the stored copy of each segment, one a minute, in passes that start at most once an hour. A run
with a corrupt or missing segment is written again from the disk cache under new names, and two checkpoints follow at once.

**Test:** `CorruptionTest.aRunThatBothCheckpointsReferenceIsRewrittenFromTheDiskCache`.
`aCorruptRunThatBothCheckpointsReferenceLosesNoRow` shows what remains, and is expected to fail.

**Cost:** A task sends up to one more GET a minute, of up to 8 MiB.

**What remains:** A task that loses its disk cache before a pass has reached the corrupt segment still stops, and needs a backup
or a rebuild. Checkpoints without shared runs would need a second copy of every run and of every compaction.

No fix is possible at that point: the run's stored and cached copies are its only ones, so stopping is the only answer that is not wrong. A
second copy in the same store would only move the case to the corruption of both, and no interval of verification is short enough for a
corruption just before the loss. A repair from Kafka or from a backup stays exact.

**Since the [automatic backups](../backups.md):** The task restores its backup by itself, or replays all input if it has none yet.
