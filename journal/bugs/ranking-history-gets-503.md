# Reading a ranking's older windows got 503 for 30 s at a time

**Found by.** An independent test.

**How it showed.** One client read the last 60 windows of a view of 3,000 rows, newest first. From the 42nd on, some reads got 503 for 31 s.

**Cause.** All 41 tracked windows had a recent query, so the one furthest from the present was evicted. That was the last one requested, whose poll then evicted the new one.

**Fix.** The window with the oldest query is evicted. A ranker has at most 32 polls of a ranking, so that window is no longer polled.

**Test.** `RankingLimitsTest.eachOfManyPastWindowsIsAnsweredAfterOneScan`.

**Cost.** None.
