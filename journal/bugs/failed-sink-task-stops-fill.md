# One failed task of an added sink stopped the fill of the others

**Found by:** An independent tester (a model).

**How it showed:** One task of an added sink was held for 40 s. Of 28 busy keys of the other two tasks, 17 had no row for over 35 s.

**Cause:** An owner queued the next round of its fill only once every edge to that sink could take a frame.

**Fix:** The fill waits at most 1 s for an edge that trails the others. That edge queues or spills its rows, as it does outside a fill.
The first version [waited much longer](long-commit-interval-stops-fill.md) with a long commit interval.

**Test:** `AddedSinkScheduleTest.heldSinkTaskDoesNotStopTheFillOfTheOtherTasks`, and `reproductions/faults/failed-sink-task-stops-fill`.

**Cost:** The stalled task's rows are marked in the store and scanned again later.
