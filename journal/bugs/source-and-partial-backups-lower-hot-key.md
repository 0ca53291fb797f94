# A partial task's backup crosses a gap after its source's backup

**Found by.** An independent tester (a model).

**How it showed.** Both backups were restored, the source's first, and a gap was accepted. The hot key's version fell from 32,158 to 30,657, although its owner's checkpoint covered the gap.

**Cause.** `BackupCheck.beginsReplayOfLostState` recognizes a backup by the repair that permitted it. The restored source has the backup's old trim offset and
refuses nothing, so there is no such repair.

**Fix.** None has been tried. The bug is open.

**Test.** `reproductions/operator/source-and-partial-backups-lower-hot-key` is expected to fail.
