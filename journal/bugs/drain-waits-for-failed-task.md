# A drain waited for a held or failed task

**Found by.** The developers (models).

**How it showed.** The tasks that depend on a held or failed source or partial task stayed on a draining worker.

**Cause.** A handover required that the next epoch could publish all its keys at once.

**Fix.** A draining worker's tasks move beside a held source, a source that has lost its state, and a held or failed partial task. Replay tasks and markers let the next epoch publish without those.

**Test.** `PlannedMoveTest.drainFinishesWhileTheTasksOfAnotherWorkerAreHeld` and `drainFinishesWhilePartialTasksOnAnotherWorkerHaveFailed`.
`PlannedMoveScheduleTest.drainMovesAnOwnerWhileItsInputTaskIsHeld` checks the rows in the simulation.

**Cost.** The moved owner's split keys are unavailable until its partial task returns. Before, they were readable but stale.

**What remains.** The drain still waits for a source that has failed for another cause, since it may serve no replays. A move would then make all keys of the owner unavailable until the repair.
