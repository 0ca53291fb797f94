# CAST rejected text that PostgreSQL accepts

**Found by.** An independent tester (a model).

**How it showed.** `CAST('t' AS BOOLEAN)` and `CAST('+5' AS BIGINT)` rejected their records. `CONCAT` appended `true` instead of `t`, and
`CAST(x AS CHAR)` kept the whole text.

**Cause.** The casts used the parsers for JSON, and the comparison with PostgreSQL had no such texts. They also removed only spaces, and not
tabs or line ends.

**Fix.** New views compile to new operations. The old operations are unchanged, so [stored views](quotient-of-sum-truncates.md) replay as
they did.

**Test.** `PostgresComparisonTest.castAcceptsTheSameTexts`, and new forms in its generator.

**Cost.** None.
