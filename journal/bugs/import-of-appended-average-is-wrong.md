# An import gave a wrong value for an appended average

**Found by.** An independent test of appended aggregates.

**How it showed.** An export had the average 10.000000 of 3 later events. Its import published 0.02991, because the new job divides by all 1,003.

**Cause.** A new job has one generation, and the import ignored the file's derived columns.

**Fix.** `DerivedColumnCheck` compares each derived number in the file with the one that the imported row gives. They may differ by less than one unit of the last digit, so a rounded or truncated average passes.
A second independent test found the same with booleans, texts and files with other separators, so those are compared too. A spelling with two readings is not.

**Test.** `ViewImportTest.derivedNumberThatTheOtherColumnsContradictIsRefused`. `ExportRoundTripTest` shows that no ordinary export is refused.
