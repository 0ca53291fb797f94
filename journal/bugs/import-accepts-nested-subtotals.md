# An import took nested subtotals of one key column as keys

**Found by.** An independent test.

**How it showed.** A file with one key column, two levels of labelled subtotals and a grand total was imported whole.

**Cause.** [The check](import-accepts-subtotals.md) permitted two levels for one column, and this file has three.

**Fix.** With six or more labelled rows, it permits four levels.

**What remains.** A real key such as "Total Wine" hides the subtotals of a file without a grand total. Trying each labelled row as the real key would find them, but gives a true file one chance match for each such row.
Comparing a labelled row with the rows before it would refuse true files with small counts.

**Test.** `ViewImportTest.nestedSubtotalsOfOneKeyColumnAreRefused`. `subtotalsBesideALabelledKeyAreRefused` is expected to fail.

**Cost.** A true file with six such keys can match by chance, and then needs JSON Lines.
