# A cast detected no epoch unit after rounding to -3 digits

**Found by.** An independent tester (a model).

**How it showed.** `CAST(TRUNC(micros, -3) AS TIMESTAMP)` gave a time in the year 58985.

**Cause.** The rounding compiles to a product with 1000, which the cast took for the form `seconds * 1000`.

**Fix.** The operand must also be written as a product.

**Test.** Two cases of `ExpressionTest`. The script is `reproductions/sql/rounded-epoch-cast`.

**Cost.** None.
