# `NOT` after `||` had the wrong precedence

**Found by.** An independent tester (a model) gave the lead, and the developers (models) reproduced it.

**How it showed.** `k || NOT p IS NULL` gave a `BOOLEAN`, where PostgreSQL gives a text.

**Cause.** JSqlParser reads it as `(k || NOT p) IS NULL`. The compiler refused that form only after a comparison operator.

**Fix.** New views need parentheses around that `NOT`. The first fix checked only the last operand of a chain, as another tester found.
After an arithmetic operator, `LIKE` or `BETWEEN`, it already is a type error.

**Test.** `StoredViewTest.onlyAStoredViewMayHaveNotAfterAConcatenation`.

**Cost.** A new view must also write `k || (NOT p)`. Stored views keep their plans.
