# With `delete_when`, a view with `UNNEST` rejected records that `WHERE` excludes

**Found by.** An independent test of `delete_when`.

**How it showed.** Records of another type, with an invalid array, counted in `rejected_count`. Rows were right.

**Cause.** The whole filter was wrapped in one `CASE`, which hid the conjuncts that read no element.

**Fix.** Each conjunct is wrapped by itself.

**Test.** `ErasureTest.recordThatWhereExcludesNeedsNoValidArray`.
