# A quotient of a sum of integers kept its fraction

**Found by.** An independent tester (a model).

**How it showed.** `100 * SUM(CASE WHEN paid = 1 THEN 1 ELSE 0 END) / COUNT(*)` was 12.5, and 12 in PostgreSQL.

**Cause.** [An earlier fix](quotient-of-sum-truncates.md) treated every sum as `numeric`. In PostgreSQL, a sum of `integer` values is a
`bigint`.

**Fix.** The compiler tracks which of the three types PostgreSQL would give a whole number (`PostgresType`).

**Test.** `PostgresComparisonTest.quotientOfASumDependsOnTheTypeOfItsArgument`. The script is `reproductions/sql/integer-sum-quotient`.

**Cost.** A column's spelling as `INT` or `BIGINT` now matters to a new view that divides its sum, so an update that changes the spelling is
refused.
