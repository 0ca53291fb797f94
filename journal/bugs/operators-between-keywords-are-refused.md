# POSITION and SUBSTRING refused operators between their keywords

**Found by.** A model, in a comparison with PostgreSQL.

**How it showed.** `POSITION('a' IN s || s)` and `SUBSTRING(s || s FROM n + 1 FOR n + 2)` were refused as unsupported.

**Cause.** `Call` accounts for every token of a call. In those forms, the parser records no tokens for an operation without parentheses.

**Fix.** `Call` then accounts for each operand and operator.

**Test.** `PostgresComparisonTest.argumentsBetweenKeywordsCanHaveOperators`.

**Cost.** None. Only files that were refused compile differently.
