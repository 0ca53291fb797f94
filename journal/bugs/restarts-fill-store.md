# Frequent restarts can fill the object store

**Found by.** The developers (models).

**How it shows.** In a [soak run](../soak-runs.md#the-second-hour) with 73 faults, the store grew to 16 GB and took no further checkpoint.
All rows were exact.

**Cause.** A task deletes nothing until its restore is complete, and each restart abandons its compactions.

**Fix.** A task whose download lasts reads the manifests of its older checkpoints (`FallbackSearch`). It keeps the restored checkpoint and, for each restored object,
the newest checkpoint without it. From its second confirmed checkpoint on it deletes all other garbage, including abandoned compaction output.

**Test.** `DeletionTest.garbageIsCollectedDuringASlowRestore`, `DeletionTest.restartsDuringRestoresKeepABoundedSetOfObjects` and
`CorruptionTest.theFallbackCheckpointSurvivesManyEpochsThatVerifyNothing`. The soak run was not repeated.

**Cost.** One GET for each older checkpoint. An epoch still deletes nothing before its second checkpoint, or during its download if an older checkpoint is corrupt
or exceeds a segment by 4 MiB.
