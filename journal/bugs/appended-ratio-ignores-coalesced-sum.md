# An appended ratio omitted the earlier events of a `COALESCE`d sum

**Found by.** An independent test of appended aggregates.

**How it showed.** Beside `COALESCE(SUM(amount), 0)`, the manual's `SUM(amount) / COUNT(*)` was 110 where 11 is right.

**Cause.** A nullable sum has a hidden counter, which the `COALESCE` form lacks. The compiler took that counter for a new aggregate, and began the sum and the count again.

**Fix.** A column that lacks nothing but such a counter is refused, and the message names the form that works.

**Test.** `OutputChangesTest.columnOverASumWithoutACounterIsRefusedUnlessItHasTheSameDefault`.
