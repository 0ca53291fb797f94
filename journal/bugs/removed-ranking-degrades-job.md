# Removing a ranking that awaited a scan left the job degraded

**Found by.** An independent test of the change that added `ranking_stalled`.

**How it showed.** An update removed one of a view's rankings while it awaited a scan. The job then reported `ranking_stalled` for as long as another ranking was read.

**Cause.** Only the start of a scan cleared the time at which one was requested, and no scan was needed any more.

**Fix.** A removal clears that time, and ends the running scan, unless a remaining ranking needs them.

**Test.** `RankingLimitsTest.removedRankingsLeaveNeitherARunningNorAWaitingScanAsAProblem`.

**Cost.** None.
