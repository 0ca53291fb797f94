# A failing backup hid an outage of the whole store

**Found by.** A run of the system tests on overloaded cores. `DegradedJobIT.stalledStoreIsNamedByTheCoordinatorAndByTasks` failed, as it can in CI.

**How it showed.** The store's directory was gone for two minutes. The job's problem said only that a task could not access its backup, and counted 11 tasks in a job with 10 that have state.

**Cause.** A job shows the oldest problem of each cause. A failing backup is reported after 6 s and a checkpoint after 20 s, and both are `store_stalled`. If a backup's request was the first to fail,
it hid both the coordinator's message and the checkpoints', and a task with both problems counted twice.

**Fix.** The problems of backups are shown only if nothing else reports `store_stalled`.

**Test.** `DeliveryTrackerTest.failingBackupIsNamedOnlyWhileTheRestOfTheStoreWorks`. The system test is unchanged.
