# SQL expressions and functions

## Problem

A database aborts a query that divides by zero or overflows. A stream cannot: the record stays in the topic. And every
worker must decide alike, in every replay (R1). Neither may cost the main job anything.

## Decisions

**Numbers are unscaled 64-bit integers.** The compiler knows each scale, and inserts the multiplications and divisions,
so the evaluator has no decimal type. A step that overflows continues in a `BigInteger`, and only a key or an aggregate's
argument must fit. Failing at each step was simpler, but the same program computes outputs from 128-bit sums, where there is
no record to reject. Columns of over 18 digits are refused, since accepting the type would mean rejecting its values later.

**A quotient needs a scale.** PostgreSQL picks one for each value. Ours is fixed, at 6 or more. `ROUND(4999999 / 10000000.0)`
would then round twice and give 1, so a rounding directly around a division or an average uses the exact quotient.

**Evaluation stays eager.** The program is a flat list of steps without branches. A failed step yields NULL and sets a flag.
Only then does a walk over the tree work out whether `CASE`, `COALESCE`, `AND`, `OR` or a filter would have skipped it.

**Case mapping is limited to old Unicode blocks.** `Character.toUpperCase` follows the JDK's Unicode version, so a key could
differ between workers. The checksum of our mapping over all code points is the same on JDK 17 and 25. Time zones are
refused for the same reason. They were [added later](time-zones.md), with stored rules.

**A plan pins each jar by its SHA-256,** and classes are defined from the bytes that were hashed. Putting jars on the class
path would allow one version only, mix their libraries with ours, and let a replaced file change a running job. An
`Exception` rejects the record. An `Error` may depend on the worker's stack or heap, so it stops the task.

**JSqlParser stays.** It binds `||` as tightly as `+`, so that mix needs parentheses, and it cannot parse `FILTER` after
four arguments. The guess that nested `CASE` would take exponential time was wrong: 15 levels, with or without a syntax
error inside, took under 3 ms in a warm JVM.

## Checks

3,000 generated queries of the first release's grammar compile to the same JSON as before.

The comparison with PostgreSQL 15 found two wrong refusals and no wrong value: `SELECT LEFT(...)` was taken for a join, and
`GROUP BY CAST(b AS INT), b` for a repeated key. Its one other difference was PostgreSQL's: it folds `NULL || (n % n)` to
NULL without evaluating the division, so the generator avoids constant NULLs there. Then 5,000 expressions and 5,000 queries
on 60 records passed. Reading the code found what it could not: a literal that was also a grouping value had no value yet when a
comparison with it was compiled.
