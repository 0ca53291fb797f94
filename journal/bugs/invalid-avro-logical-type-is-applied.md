# An invalid Avro logical type gave wrong times

**Found by.** An independent test.

**How it showed.** Epoch seconds in an `int` with `timestamp-millis` became January 1970, and in a `long` with `date` a time millions of years ahead.

**Cause.** `AvroScalar` applied the attribute without checking the underlying type, or a decimal's precision and scale. Avro's libraries ignore an invalid one, so a producer does not notice it.

**Fix.** From the input rules V5 on, an invalid logical type is ignored. Earlier rules keep their result, which replays need. A version in each stored schema was the other option, but it would have left an added view of an existing job wrong too.

**Test.** `AvroScannerTest.invalidLogicalTypeIsIgnored`.

**Cost.** A new view no longer reads a `decimal` without a precision as a number.
