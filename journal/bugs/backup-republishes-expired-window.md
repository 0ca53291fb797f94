# A recent backup published an expired window again

**Found by:** An independent tester (a model).

**How it showed:** An owner restored a backup that no source's trim offset had passed. A window that had expired with version
4,000 returned with 2,048, and that row stayed its last one in the topic.

**Cause:** The owner published with the backup's horizon until all its partial tasks had reported. One of them had already
discarded the window's split events.

**Fix:** Each partial task knows every horizon, so one report decides. A restored owner publishes once a report confirms its seal.
A report of a later horizon stops it until all have reported. Without any [sign of a backup](backup-that-no-source-refuses.md), it
waits for the first report for at most 500 ms.

**Test:** `BackupScheduleTest.backupThatNoSourceCanRefuseReturnsNoExpiredWindow`.
`recentBackupReturnsNoExpiredWindowWhileAllPartialTasksAreSilent` tests the second fix.

**Cost:** An owner of a view with a retention recovers one round trip later, or up to 500 ms later if all its partial tasks are
down.

**Other attempts:** Waiting without a timeout closed the last case, but failed
`MarkerScheduleTest.unsplitKeyRecoversWhileAllPartialTasksAreDown` (P3).

**Second fix:** A window still returned if a backup of the directly preceding epoch was restored while no partial task reported within 500 ms.
The cluster state now [records each horizon](../checkpoint-records.md), and an owner whose seal precedes the record waits for all reports.
