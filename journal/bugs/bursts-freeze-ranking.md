# Bursts froze a ranking for as long as they recurred

**Found by.** An independent test.

**How it showed.** Every 15 s, 450,000 events changed random keys among 20 million rows. After two minutes `ranked_through` was 120 s old, the list was wrong, and the job had no problem.

**Cause.** An overflow of `ChangedKeys` discarded all candidates and the running scan. A scan took 29 s, so none ever ended.

**Fix.** An overflow keeps both. A second scan decodes only the rows whose hashes are in the overflow's bitmap, and the time advances when it ends. An owner whose
queries have waited for a scan or a round for 30 s reports `ranking_stalled`. [ranking-budgets.md](../ranking-budgets.md) has the design.

**Test.** `RankingLimitsTest.burstsNeitherRestartAScanNorClaimATimeThatItHasNotReached` and `rankingThatStandsStillIsAProblemOnlyWhileItIsRead`.
`RankingScheduleTest.salesRefundsAndErasuresBeyondTheChangedKeysAreRanked` runs overflows on the real store.

**Cost.** The status has a new cause. All scans of one event loop now share half of it, where each took a quarter, so many owners that restart on one loop answer later.
