# An import published NULL for columns over a `COALESCE`d sum

**Found by.** An independent test, which imported an unchanged export.

**How it showed.** Beside `COALESCE(SUM(x), 0)` with 59970, `SUM(x) / 100.0` was NULL until the key got another `x`.

**Cause.** A nullable sum has a hidden counter. The check of derived columns assumed that the sum's own column sets it, but the `COALESCE` form has no counter and so sets none.

**Fix.** A test for zero is an input of its own, which only a `COUNT` column or a sum with that counter supplies. Other views are refused with the column's name, and so is such a column in an update.
Setting the counter whenever the sum is not 0 was rejected: a file of millions of rows would then fail at its first 0, which is the usual value.

**Test.** `ExportRoundTripTest` imports the exports of 1,500 generated views, and compares the rows before and after more events. `ViewImportTest.viewWhoseFileWouldMisleadIsRefused` has the reported view.
