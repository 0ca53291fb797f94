# Planned moves delayed a cancellation

**Found by:** An independent tester (a model).

**How it showed:** Moves kept starting while a job was `cancelling`, which delayed one cancellation to 20 s.

**Cause:** `MovePlanner` rebalanced every job whose tasks run. The cancellation waits for each moved task's restore and final checkpoint.

**Fix:** Moves for load and for a new worker's share skip a job that is being cancelled. Drains, moves off impaired workers and moves that have begun
continue, since the cancellation may need them.

**Test:** `PlannedMoveTest.jobThatIsBeingCancelledIsNotRebalanced`.

**Cost:** None.
