# CAST took epoch seconds as milliseconds

**Found by.** The developers (models).

**How it showed.** A `TIMESTAMP` column read 1799238000 as a time in 2027, but a `CAST` of that number gave one in 1970.

**Cause.** The cast left no operation in the plan, so it could not detect the unit.

**Fix.** In a [new view](quotient-of-sum-truncates.md) the cast detects the unit as a column does. A literal, `n * 1000` and every number
under `timestamp_unit = 'milliseconds'` stay milliseconds.

**Test.** The casts to `TIMESTAMP` in `ExpressionTest.expressionHasItsValue`.

**Cost.** Like a column, the cast now reads milliseconds from 11 January to 17 February 1970 as seconds.

No rule can fix those 36 days, because the same number is a valid time in both units. `timestamp_unit` states which is meant.
