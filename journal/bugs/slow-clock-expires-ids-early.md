# One clock that was behind let a retried id through

**Found by.** An audit, and then an independent test.

**How it showed.** A worker whose clock was 15 minutes behind wrote 100 ids and was killed. Its successor wrote all of them again 17 s later, within a retention of 10 minutes.

**Cause.** The owner stamped an id with its own clock, and the successor compared that with the right time.

**Fix.** The stamp is the later of the worker's time and the time that a majority of the coordinators cannot have passed (`Lease.getLatestWallMillis`). Expiry already uses the earlier of the two. So either end of the retention is early only if
a worker and a majority are wrong together. The latest of all coordinators would tolerate more, but one clock that is a year ahead would then keep every id for a year.

**Test.** `DeduplicationScheduleTest.idIsRetainedAfterOneClockWasBehind`, with a mutation. `DeduplicationChecker` no longer tolerates the error of a single clock.

**Cost.** While a majority of the coordinators is ahead, new ids are kept longer by that error.
