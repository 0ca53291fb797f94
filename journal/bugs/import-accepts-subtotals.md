# An import took subtotals as keys

**Found by.** An audit.

**How it showed.** A spreadsheet with a subtotal for each group, or the output of `ROLLUP`, was imported whole. The subtotals became keys, led every ranking, and doubled any sum over an export.

**Cause.** The check looked only for one row with half of the file's sum. With one level of subtotals, the grand total has a third.

**Fix.** Each level repeats the sum of the plain rows. `TotalRowCheck` sums the rows with an empty key column or a word such as `total`, and refuses the file if they add up to a multiple of the others.
A real key with such a label spoils that sum, and a subtotal can have another language. So it also refuses a file that adds up to a multiple of its largest labelled row. Both take one pass in any order.

**What remains.** Subtotals without any known label are not found. Arithmetic alone would refuse true files, such as one with the counts 1, 2, 3, 4 and 4, which is also two groups with their subtotals.
A file that is cut at the end of a line has the same bytes as a complete shorter one.

**Cost.** The import of a CSV file decodes each key once more. A small true file can match by chance, and then needs JSON Lines.

**Test.** `ViewImportTest.subtotalsAreRefused` and `keysThatOnlyResembleSubtotalsAreImported`. `subtotalsWithoutAKnownLabelAreRefused` is expected to fail.
