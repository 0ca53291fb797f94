# A stated timestamp unit turned a compact date into an epoch number

**Found by.** The developers (models), from a lead.

**How it showed.** With `timestamp_unit = 'milliseconds'`, the documented spelling `"20270106122000"` was a time in the year 2612.

**Cause.** With a stated unit, every string of digits was an epoch number.

**Fix.** For new views (language version 2), a valid date and time of 14 digits takes precedence under `'seconds'` and `'milliseconds'`. A group's views
are created together, so its sources decode as they always did (R1).

**Test.** `FieldConverterTest.statedUnitReplacesTheDetection` and `StoredViewTest.storedViewKeepsItsDistinctEstimatorAndItsReadingOfCompactDates`.

**Stored views.** They kept misreading new records: after an upgrade from release 0.3.0, none of 20 such dates counted. Their sources now take `InputRules.V3` at a
stored offset, through the existing [rule switch](../input-rule-switch.md). No job with a `timestamp_unit` has used that switch, since the option is younger than V1.
`JobDefinitionTest` and `reproductions/upgrade/stored-view-misreads-compact-date` test that, including a replay across the switch.

**Cost.** Records before the switch keep the earlier reading, and such a job's sources wait once for the switch to be stored. In views before language version 5, the stated unit still applies to 8 digits, and to 14 digits of microseconds or nanoseconds, as their manual said. [New views](../time-units.md) read all of them as dates.
