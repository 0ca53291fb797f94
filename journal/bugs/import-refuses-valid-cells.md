# An import refused U+FFFD and a quoted empty number

**Found by.** An independent test and an audit.

**How it showed.** An export with U+FFFD in a key was "not UTF-8". A writer that quotes every cell could state no NULL number. An invalid `COUNT(*)` was reported as `version`, which the file lacked.

**Cause.** The decoder's replacement character was taken as the sign of an invalid byte, and the other two cases were not handled.

**Fix.** The decoder replaces invalid bytes with an unpaired surrogate, which no valid input produces. A decoder that throws was rejected, because it reads ahead and so loses the line number. A blank cell is NULL outside text columns.

**Test.** `ViewImportTest.rowsThatOnlyResembleAMistakeAreImported`, `ambiguousCsvIsRefused` and `ExportRoundTripTest`.
