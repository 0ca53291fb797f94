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

**Cost.** Records before the switch keep the earlier reading, and such a job's sources wait once for the switch to be stored.

## Eight digits, and the other units

That fix left `"20270106"` under every unit, and 14 digits under microseconds and nanoseconds, as times of 1970. [New views](../time-units.md) read them as dates. Stored views now
take `InputRules.V3_1` at a second stored offset.

| Option | Verdict |
| --- | --- |
| Switch to `V4` | It rejects numbers that a stored view has read as its manual said, such as relative times and a `CAST` of a duration. The upgrade would lose records. |
| Reuse the offset of the switch to `V3` | A replay between that offset and the upgrade would move published events to other windows. |
| A second switch, to rules that only read quoted dates | Chosen. The offset of the first one moves to `formerOffsets`, so the protocol, its model and `rule_switches` still deal with one switch. |

`JobDefinitionTest.storedViewReadsACompactDateUnderEveryUnitFromItsSwitchOn` and `replayKeepsTheSwitchOfAnEarlierRelease` test it.

**What has no fix.** The rows before the switch keep their 1970, since moving their events would lower published rows (P2). A JSON number such as `20270106` stays an epoch number of the stated unit:
a producer of relative times and one of dates send the same bytes, and the view's manual promised the former. An incomplete date such as `"202701"` is the same case.
