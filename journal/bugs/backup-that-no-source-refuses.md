# Expired windows returned from a backup that no source could refuse

**Found by:** The developers (models).

**How it showed:** It was found by reading the code. A scripted schedule then read a window that had expired, from an owner that
had restored a backup beside failed or rebuilt sources.

**Cause:** Only a source's trim offset revealed a backup. A replay task without its source's checkpoint has none, and a rebuilt
source has forgotten it. The replay itself is exact, but the owner published before its partial tasks had reported its horizon.

**Fix:** A receiver treats its checkpoint as a possible backup unless it is the newest of the directly preceding epoch, none of
its sources was ever rebuilt, and no replay task without a checkpoint serves it. Such an owner waits for its horizon, and checks
for [resets of its partial tasks](repair-ignores-reset-partial-task.md).

**Test:** `BackupScheduleTest.backupThatNoSourceCanRefuseReturnsNoExpiredWindow`.

**Cost:** In those cases an owner of a view with a retention publishes only once one of its partial tasks has reported.

**Other attempts:** The first version compared only the epochs. It missed a backup that is put in place while the cluster is down.
