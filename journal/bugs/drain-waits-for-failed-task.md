# A drain waited for a held or failed task

**Found by.** The developers (models).

**How it showed.** The tasks that depend on a held or failed source or partial task stayed on a draining worker.

**Cause.** A handover required that the next epoch could publish all its keys at once.

**Fix.** A draining worker's tasks move beside a held or failed partial task. Markers let the next epoch publish without it.

**Test.** `PlannedMoveTest.drainFinishesWhilePartialTasksOnAnotherWorkerHaveFailed`.
`PlannedMoveScheduleTest.drainMovesAnOwnerBesideAHeldPartialTaskButNotBesideAHeldSource` checks the rows in the simulation.

**Cost.** The moved owner's split keys are unavailable until its partial task returns. Before, they were readable but stale.

**What remains.** The drain still waits for a held or failed source, since it may serve no replays. The fix first moved tasks beside such sources too, which [made keys unavailable](drain-beside-lost-source-withholds-keys.md).
