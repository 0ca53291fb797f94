# An import read every whole number in a time column as milliseconds

**Found by.** An independent test and an audit.

**How it showed.** `20270106`, epoch seconds and a spreadsheet's `46393` became days of January 1970, so the real day started from zero, and `MIN` stayed in 1970.

**Cause.** The import used the parser of keys in reads, which takes any 64-bit number.

**Fix.** A number is accepted only if a record with it would have those milliseconds. Converting seconds, as records do, was rejected: an export writes 21 January 1970 as the same number, so the round trip would be silently wrong.
Under `timestamp_unit = 'milliseconds'` small numbers stay valid, but seconds of this century are refused there too, because the file's writer knows nothing of that option.

**Cost.** An export with times of 1969 or 1970, other than 0, is refused unless the source states milliseconds. ISO 8601 states every time.

**Test.** `ViewImportTest.numberThatIsNoClearTimeIsRefused`.
