# An import took a derived column as the key

**Found by.** An independent test, which imported an unchanged export.

**How it showed.** With `COALESCE(country, 'unknown') AS country ... GROUP BY country`, the total went to the key `'unknown'`, and the key NULL started from zero.

**Cause.** A grouping column that is not selected is read from the file's column of its name, which here held the derived value.

**Fix.** Such a view is refused at its submission, in any letter case. The message names both ways on.

**Test.** `ExportRoundTripTest` and `ViewImportTest.viewWhoseFileWouldMisleadIsRefused`.
