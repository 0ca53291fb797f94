# CAST rounded halves from 1970 to 1999 unlike PostgreSQL

**Found by.** A model, in a comparison with PostgreSQL.

**How it showed.** `CAST(t AS TIMESTAMP(0))` made `1999-01-01 00:00:00.5` into `00:00:01`, where PostgreSQL gives `00:00:00`.

**Cause.** Both round a half away from their epoch, but PostgreSQL's is the start of 2000.

**Fix.** New views have language version 4, in which the cast rounds away from 2000. Stored views keep their version and their rounding.
The plan uses only existing operations, so no format changes.

**Test.** `PostgresComparisonTest.castRoundsTimesToTheSameValues` and `StoredViewTest.storedViewKeepsRoundingTimesAwayFrom1970`.

**Cost.** Such a cast takes two more operations. A coordinator without this fix compiles it differently, so it cannot update or resume a job with such a new view.
