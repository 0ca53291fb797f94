# `AT TIME ZONE` shifted the bound of a local window a second time

**Found by.** An independent test.

**How it showed.** With windows on `ts AT TIME ZONE 'Asia/Tokyo'`, the output `window_start AT TIME ZONE 'Asia/Tokyo'` was 18 hours later than in PostgreSQL.

**Cause.** The compiler refuses the conversion of a value that contains a local time, but the expression of `window_start` does not contain the window's time.

**Fix.** From language version 6 on, `FromPlanner` records the window's start as local, so the query is refused. A stored view must compile to its stored plan
in order to resume, so it keeps that column's values.

**Test.** `TimeZoneTest.boundOfALocalWindowIsNotShiftedAgain`.

**Cost.** None.
