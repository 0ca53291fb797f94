# A repair ignored the earlier reset of a partial task

**Found by:** An independent tester (a model).

**How it showed:** An owner was restored from a backup that was older than the rebuild of one of its partial tasks. `braid repair`
exited with 0, and a hot key fell from 61,343 to 50,121 events. A rebuild of the owner lost 13,955 events outside the range that
it had announced.

**Cause:** A partial task that Kafka cannot rebuild is reset: it continues at the end of the input, and its earlier events exist
only in its owners' slots. An owner that replays earlier offsets does not get them, because they are still routed to the partial
task.

**Fix:** The planner adds a gap with the cause `split_events_lost` for each such owner, so the repair names the loss and needs
`--accept-loss`. That gap permits no skip of deleted records.

Only the owner knows the cursors of a backup, so it fails with that cause if one precedes a reset. It checks that when a source
refuses it, and also whenever [no source could refuse a backup](backup-that-no-source-refuses.md). A backup from after the reset
is repaired exactly.

**Test:** `BackupScheduleTest.backupFromBeforeAPartialTasksResetNeedsAnAcceptedLoss` and
`rebuildAfterAPartialTasksResetNamesTheSplitEventsThatItLoses`.

**Cost:** An owner that restarts between a reset and its next checkpoint can fail with this cause too, for example if it restarts
twice. That checkpoint [follows the reset at once](owner-crash-after-reset-fails.md).

**What remains:** The events are named, not recovered. Routing them to the owner instead would need the offset up to which each
slot covers each partition, which no slot stores.
