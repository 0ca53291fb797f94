# The 45 s limit of a stop did not apply during a fill

**Found by.** An independent tester (a model).

**How it showed.** One partition of an added sink's topic had no leader, and the job was still `cancelling` after 100 s.

**Cause.** During a fill, every edge counted as pending for [that limit](blocked-sink-delays-cancellation.md). The blocked edge stopped the fill, so the healthy edges were idle,
and an idle edge counts as making progress.

**Fix.** Once one edge of an unfinished fill has timed out, the stop waits only for edges that have queued or spilled rows.

**Test.** `SlowSinkScheduleTest.cancellationEndsIfOneSinkTaskBlocksAFill` and `reproductions/kafka/cancel-waits-for-blocked-fill`.

**Cost.** None.

**Later.** One edge [no longer blocks a fill](failed-sink-task-stops-fill.md), so that special case is removed. The same test covers the cancellation.
