# Checkpoints of later epochs in a copied store hid all new ones

**Found by:** An independent tester (a model).

**How it showed:** A store was copied while a task restarted twice. On the copy, a job that had counted 160,000 events resumed
with 52,000.

**Cause:** The copied cluster state was older than the copied checkpoints. So the copy issued epochs again, and their checkpoints
sorted before a copied one.

**Fix:** A task that lists an object of its own epoch or a later one asks for the next epoch before it starts, until its epoch is
unused.

A partial task's stamps rise with its epoch too, so an owner's copied stamp could hide its later changes. A partial task that is
sent a stamp above its own also asks for the next epoch. Each epoch's stamps start at a random point, so those of two clusters
with the same epoch almost never overlap.

**Test:** `BackupScheduleTest.checkpointOfALaterEpochInACopiedStoreHidesNoNewCheckpoint` and `ChangeLogTest`.

**Cost:** Such a task restarts once for each epoch that it skips. An epoch of a partial task has at least 2^39 stamps instead of
2^40.
