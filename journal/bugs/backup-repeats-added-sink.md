# A backup from before an added sink wrote its rows again

**Found by:** An independent tester (a model).

**How it showed:** After the restore of such a backup, 45,288 committed rows of the added sink repeated their key's version.

**Cause:** `SinkFill` took the newest listed checkpoint as proof that no later epoch had written rows.

**Fix:** It trusts only the newest checkpoint of the directly preceding epoch, by the same rule as an emit limit. After any other
one, the sink compares the whole fill with its topic.

**Test:** `BackupScheduleTest.backupFromBeforeAnAddedSinkRepeatsNoRow`.

**Cost:** An owner that restarts twice during a fill without a checkpoint in between has all the rest of its fill compared with
the topic.
