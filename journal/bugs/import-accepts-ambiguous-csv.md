# An import accepted total rows, cut files, padding and spelled nulls

**Found by.** An audit, and the leads of an independent test.

**How it showed.** A row `Total` became a key. A pipe that ended inside `59970` imported 599. `\N` and `" Lisbon"` became keys, and two stray quotes in a TSV file merged the rows between them into one key.

**Cause.** Each is valid CSV with two readings, and the import chose the literal one.

**Fix.** `TotalRowCheck`, `CsvCellCheck` and a check of the last line break refuse them. JSON Lines can state each case, so no option was needed.

- Arithmetic alone would refuse a typed file with 10, 20 and 30, so below six rows the key must look like a label too. A label alone would refuse a seller named Total.
- Only the largest and the last row are candidates, which keeps one pass. Subtotals have [a check of their own](import-accepts-subtotals.md).
- JSON Lines is exempt, because an export in which one key has exactly half of all events is a true file.

**Not fixed.** A file that is cut at a line's end cannot be told from a complete one. A view without a file still starts empty: views that cannot be imported need that, and the command prints each view's row count.

**Cost.** A complete CSV file without a final line break is refused, with that advice, unless it ends with a closing quote. A cut in an ignored last column would still hide the later rows, so that is refused too. One case of `savedFormsGiveTheSameRows` gained the line break.

**Test.** `ViewImportTest.ambiguousCsvIsRefused` and `rowsThatOnlyResembleAMistakeAreImported`.
