# An import divided averages by an estimated version

**Found by.** An independent test, which followed the guide for Flink.

**How it showed.** 1,000 events of 500 with the permitted `version` 1 gave an average of 500,000, and then 250,250.

**Cause.** `COUNT(*)`, and the count of a `NOT NULL` value, share the version's word. The import took `version` as a column that states them.

**Fix.** Only a `COUNT` column states that word, in an import and in a later update. Comparing each derived column of the file with its computed value was the alternative. It catches nothing if the file lacks
the column, and nothing in an update.

**Cost.** A view with `SUM(x)` and `AVG(x)` of a `NOT NULL` column needs `COUNT(*)` as a column even if its file has true versions, because no file says which kind it has.
Two tests appended `SUM(n) / COUNT(*)` to an imported view without a count. They now append another expression, and one asserts the refusal.

**Test.** `ViewImportTest.viewWhoseFileWouldMisleadIsRefused` and `OutputChangesTest.importedViewRevealsNoCountThatItsFileLacked`.
