# An appended count of a new `NOT NULL` column counted all earlier events

**Found by.** An independent test of appended aggregates.

**How it showed.** After 1,000 events without `tax` and 3 with it, `COUNT(tax)` was 1,003.

**Cause.** The compiler turns the count of a `NOT NULL` value into `COUNT(*)`, which the view already had. But `NOT NULL` holds only from the switch on.

**Fix.** That rewrite skips the columns that an update has appended to the source. Comparing with the stored source would work for one update only, since the next one finds the column stored and must compile
the same plan. So `StoredView` takes the original column count from the job's first switch.

**Test.** `OutputChangesTest.countOfANewNotNullColumnOmitsTheEarlierEvents`.
