# A stated timestamp unit turned a compact date into an epoch number

**Found by.** The developers (models), from a lead.

**How it showed.** With `timestamp_unit = 'milliseconds'`, the documented spelling `"20270106122000"` was a time in the year 2612.

**Cause.** With a stated unit, every string of digits was an epoch number.

**Fix.** For new views (language version 2), a valid date and time of 14 digits takes precedence under `'seconds'` and `'milliseconds'`. A group's views
are created together, so its sources decode as they always did (R1).

**Test.** `FieldConverterTest.statedUnitReplacesTheDetection` and `StoredViewTest.storedViewKeepsItsDistinctEstimatorAndItsReadingOfCompactDates`.

**Cost.** Stored views keep the earlier reading. The stated unit still applies to 8 digits, and to 14 digits of microseconds or nanoseconds, which are valid times in 1970.
