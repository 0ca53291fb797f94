# A windowed ranking's candidates exhausted the heap

**Found by.** An independent test.

**How it showed.** One ranking with `LIMIT 1000` on 32 owners a worker ended a heap of 512 MiB after 33 windows. Four rankings on 8 owners did the same.

**Cause.** Each owner kept `2 * LIMIT + 8` keys for each of 41 windows and each ranking. Only the number of windows caused an eviction.

**Fix.** `CandidateMemory` checks the size after each offered row. It first shrinks the sets to what the ranker asks for, then evicts spare windows, and in a full
area the others. A set also has a limit of 4 MiB on its keys. [ranking-budgets.md](../ranking-budgets.md) has the design.

**Test.** `RankingLimitsTest.candidatesOfManyWindowsAndRankingsFitTheAreaAndStayExact` and `queriedRankingsThatExceedTheAreaAreAnsweredInTurn`.

**Cost.** Under memory pressure, the first read of a past window waits for a scan more often.
