# A run that was restored from a backup still counted as corrupt

**Found by:** An independent tester (a model).

**How it showed:** After one flipped bit, the operator copied an intact backup in place. `braid restart` failed again, and the
advised `--accept-loss` discarded half of the events or more.

**Cause:** The worker remembered the corrupt segment until its process ended, and skipped each checkpoint that referenced it
without reading it.

**Fix:** The memory now only selects the segments that `CheckpointLoader` verifies before the task starts. An intact one is
forgotten. A refused rebuild also says that a restart on intact objects is exact, because a diagnosis describes the store as the
failed epoch found it.

**Test:** `CorruptionTest.aCorruptSegmentThatABackupHasReplacedIsRestoredOnTheSameWorker`.

**Cost:** A fallback reads the corrupt segment, of up to 8 MiB, three more times for each checkpoint that references it.
