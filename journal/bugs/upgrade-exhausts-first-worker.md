# A rolling upgrade exhausted the first new worker's heap

**Found by.** An independent tester (a model).

**How it showed.** Four workers of 384 MiB held 80 MB of split keys each. In a rolling upgrade the first new worker got all tasks, and exited with
`OutOfMemoryError` every 5 s.

**Cause.** Earlier releases stored split keys in the resident table. Each task loads that table whole, and its rows stay in memory until the next checkpoint.
All tasks of the worker did so at once.

**Fix.** A worker loads large checkpoints one at a time, each once the `state` area is within its limit (`LargeRestorePermit`). The previous task's
checkpoint and eviction make that room. After 30 s without room the load starts anyway, so that no task is blocked for good.

**Test.** `MemoryBudgetTest.largeResidentTableIsRestoredOnlyOnceThePreviousOneHasLeftMemory`, and `reproductions/upgrade/rolling-upgrade-exhausts-first-worker`.

**Cost.** Such tasks start one after another, as does any task whose checkpoint object exceeds a segment by 4 MiB. One task's resident table must still fit
the heap, as it had to in the release that wrote it.

## Small tables

Tables below that size still loaded without a limit. Each now reserves its estimated heap in the `state` area, and takes the permit if that would exceed 150% of
the limit. At 100%, cached rows alone would make ordinary upgrades wait. A table of up to 16 KiB is exempt, since it is smaller than its task's fixed memory.
A task that has waited reads its checkpoint object again. `MemoryBudgetTest.manySmallResidentTablesAreRestoredWithinTheBudget` tests that.
