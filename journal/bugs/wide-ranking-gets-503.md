# A ranking of wide rows always got 503, and the message blamed a recovery

**Found by.** An independent test.

**How it showed.** The 1,000 rows of a ranking had 8,000 bytes each, on workers of 256 MiB. Every read of the idle job got 503 with `Retry-After`.

**Cause.** `PendingRead` ends a read once large rows take half of the `requests` area. A batch's client asks for the remaining keys again, but a ranking
needs all rows in one read, and reported them as recovering.

**Fix.** `PendingRead` reports when the read's own rows exceed that half. The reply is then 409, with the advice to lower `limit` or to raise the heap.

**Test.** `RankingScheduleTest.readWhoseRowsExceedHalfOfTheAreaIsOversized` and `ReadLimiterTest.readThatAloneExceedsTheLimitGetsAConflict`.

**Cost.** None. The size limit itself stays, because one reply is built in memory.
