# CAST took epoch seconds as milliseconds

**Found by.** The developers (models).

**How it showed.** A `TIMESTAMP` column read 1799238000 as a time in 2027, but a `CAST` of that number gave one in 1970.

**Cause.** The cast left no operation in the plan, so it could not detect the unit.

**Fix.** In a [new view](quotient-of-sum-truncates.md) the cast detects the unit as a column does. A literal, `n * 1000` and every number
under `timestamp_unit = 'milliseconds'` stay milliseconds.

**Test.** The casts to `TIMESTAMP` in `ExpressionTest.expressionHasItsValue`.

**Cost.** Like a column, the cast now reads milliseconds from 11 January to 17 February 1970 as seconds.

## Why the 36 days remain

The record `{"t":1000000000}` means 2001 from a producer of seconds, and 1970 from one of milliseconds. Under R1 its value depends only on the job and the partition's
records, and those can be identical in both cases. So every rule is wrong for one producer, or rejects the records of both. Release 0.3.0 documents the detection of
seconds, so rejecting them would break working jobs. The Kafka timestamp does not decide it either, since a backfill of either year carries the present time.
Only `timestamp_unit` supplies the missing fact.

These are the two histories: producer A sends seconds of 9 September 2001, and producer B sends milliseconds of 12 January 1970. The job, every byte of the topic
and every Kafka timestamp are equal, so every node has the same state in both, and the correct rows differ.

The case has the [safest behaviour](../time-units.md) that keeps A working. A new view rejects the milliseconds of the other 694 days of 1969 and 1970, and a submission
or a run is refused if its input mixes those with apparent seconds. So B goes unnoticed only if all its times lie in those 36 days.

The same holds for the records between an upgrade's stop and its start. The earlier release stored no bound on what it had published, so reading any of them under
the new rules could change a published row (P2).
