# A quotient of SUM, EXTRACT or ROUND lost its fraction

**Found by.** An independent tester (a model).

**How it showed.** `SUM(amount_cents) / 100` was 24, and is 24.99 in PostgreSQL.

**Cause.** These functions returned a `BIGINT`, where PostgreSQL returns a `numeric`. The comparison with PostgreSQL hid that, because it
appended `::bigint` on PostgreSQL's side and never divided a sum.

**Fix.** The compiler tracks which whole numbers are a `numeric` in PostgreSQL, and divides those as decimals. Each view stores its language
version (`Dialect`). An update or a resumption compiles a stored view in that version, so it gets the stored plan.

**Test.** `PostgresComparisonTest` no longer has those casts, and divides sums. `StoredViewTest` compares with a plan that da05373 compiled.

**Cost.** A new view that groups by `EXTRACT(MINUTE FROM t) / 15` needs a `FLOOR`. Making these results a `DECIMAL` everywhere would also
have refused them as arguments of `LEFT`, `LATEST` and user-defined functions.
