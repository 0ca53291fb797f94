# A distributed view broke ties by the length of the prefix

**Found by.** An independent test.

**How it showed.** With a tie of `anna`, `bo` and `cy`, a ranking with `LIMIT 2` listed `bo` and `cy`. `braid run` printed the view's rows in that order too.

**Cause.** `RankedKey` and `ViewRows` compared the internal key, whose `DistributedKey` header has the prefix's length before the encoded key.

**Fix.** Both comparisons skip the header. Equal encoded keys of one view have equal headers, so the order stays total.

**Test.** `PrefixScheduleTest.tiesAreInTheOrderOfTheEncodedKeysForPrefixesOfAnyLength` and `LocalRunTest.rowsAndTiesOfADistributedViewAreInTheOrderOfTheEncodedKeys`.

**Cost.** One predictable branch for each compared key.
