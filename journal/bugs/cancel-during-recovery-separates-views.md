# A cancellation during a recovery stopped a job's views at different offsets

**Who found it.** An independent tester (a model).

**How it showed.** A job with an added view was cancelled under load, just after all nodes had restarted. The reply had `has_final_checkpoint: false`, and the
two topics counted 31,920 and 31,960 events.

**Cause.** A source reads up to [the other views' offset](cancel-leaves-added-view-behind.md) only if it has no backlog. It compared its position with end offsets
that were recent at that moment. A restarted source stops at the end offset of its start, which was no longer recent if the source reached it slowly.

**Failed attempt.** Any end offset was made to count that was recent when the source learned of the stop, or is later. The script still failed. A source that
is in its replay at that moment has a head that is older than the 750 ms for which an end offset is recent. It stops there, and under load reaches no later one.

**Fix.** That change stays. A restarted source also reads on whenever the highest position is at most `backlogThresholdOffsets` (1,000,000) ahead (`StopAlignment`).

**Test.** `AddedViewCancelTest.viewsStopAtOneOffsetIfARestartedSourceReachesItsHeadLate` and `viewsStopAtOneOffsetIfARestartedSourceHasNoRecentEndOffsetAtTheCancellation`.
`operator/cancel-during-recovery-separates-views` failed at its first cancellation without the fix, and passed all eight with it.

**Cost.** A stop can wait while a restarted source reads up to 1,000,000 further records, or for 5 s if that source makes no progress.
