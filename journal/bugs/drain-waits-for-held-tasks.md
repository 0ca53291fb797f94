# A drain waited for the worker's own held tasks

**Found by:** The developers (models), from a lead.

**How it showed:** `braid drain` took 61 s for a worker with 10 held tasks. It now takes 1 s.

**Cause:** A held task ignored the request to hand over. Its move kept one of the worker's 8 slots until the coordinator forced the stop after 30 s.

**Fix:** The request ends the hold, as the forced stop did.

**Test:** `PlannedMoveScheduleTest.drainMovesAHeldTaskWithoutWaitingForTheHandoverTimeout`, and `reproductions/upgrade/drain-waits-for-held-tasks`.

**Cost:** A hold ends up to 30 s earlier if its task is moved. The drain still [waits for a held source](drain-beside-lost-source-withholds-keys.md) on another worker.
