# A cancellation during a recovery stopped a job's views at different offsets

**Who found it.** An independent tester (a model).

**How it showed.** A job with an added view was cancelled under load, just after all nodes had restarted. The reply had `has_final_checkpoint: false`, and the
two topics counted 31,920 and 31,960 events.

**Cause.** A source reads up to [the other views' offset](cancel-leaves-added-view-behind.md) only if it has no backlog. It compared its position with end offsets
that were recent at that moment. A restarted source stops at the end offset of its start, which was no longer recent if the source reached it slowly.

**Fix.** Any end offset counts that was recent when the source learned of the stop, or is later.

**Test.** `AddedViewCancelTest.viewsStopAtOneOffsetIfARestartedSourceReachesItsHeadLate`, and `operator/cancel-during-recovery-separates-views`.

**Cost.** None.

## What remains

The script still fails with that fix, at its fourth cancellation instead of its second, so there is another cause.
