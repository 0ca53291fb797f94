# After an old gap, a second crash stops the result topic for a full scan

**Found by:** An independent tester (a model), as a regression of [the fix for backups](backup-after-lossy-rebuild-skips-topic.md). No release had it.

**How it showed:** A repair had once named the owner, and the job had a gap. The worker crashed twice without a checkpoint in between. With 3 million keys,
the next row took over 70 s instead of about 10 s (`reproductions/operator/restart-rescans-result-topic`).

**Cause:** Such an owner took every checkpoint that was not from the preceding epoch for a backup, for the life of the job, and resent all its rows.

**Fix:** It resends them only if the checkpoint's `StoredMarkers.gapCount` is also below the job's number of gaps. The next checkpoint stores the new
count together with the unconfirmed rows, so a crash cannot lose the resend. No format has changed.

**Test:** `BackupScheduleTest.epochWithoutACheckpointResendsNoRowsAfterAnEarlierGap` failed without the fix.
`backupFromAfterAGapRestoresTheResultRowThatALaterRebuildHasLowered` checks that a backup from between two losses still corrects the topic.

## What remains

The fix reopens one case of the earlier bug. A backup that knows all gaps is not compared with the topic. The case needs a lossy rebuild, a backup of the rebuilt owner,
a restore of an exact backup, and then a restore of the lossy one. By the code, further switches between the two states do the same unless they add a gap. The topic
then keeps a key's other row until its next event. `BackupScheduleTest.resultTopicFollowsBackupsFromBeforeAndAfterARebuildWithLoss` is expected to fail.

Such a backup has the same gap count and the same distance in epochs as the checkpoint of an owner that has crashed twice. Telling them apart needs a record outside
the task's objects, such as the last checkpoint's epoch in the cluster state, which is a format change. A wrong topic is worse than a delay. But this one needs
two manual restores after a loss, the second of which discards exact state, while the delay needed only two crashes within a checkpoint interval.

An owner that crashes twice before its first checkpoint after a new gap still resends all its rows.

**Later:** The remaining case [is fixed](../skips.md#gaps-of-earlier-releases). `StoredGapIT.sinkStopsIfAnEarlierRestoreHasLeftHigherRowsInItsTopic` has its schedule.
