# A sink's lag ignored oversized rows

**Found by.** An independent tester (a model).

**How it showed.** A topic had lacked an oversized row for 30 s, and `lag_ms` was 229.

**Cause.** Such rows had been moved out of the queues by which the lag is measured, so that they delay no other row.

**Fix.** The lag grows while an owner has any such row, as it does during a fill.

**Test.** `OversizedRowTest.rowCountsTowardTheLagOfItsSink`, and `reproductions/upgrade/oversized-row-hides-sink-lag`.

**Cost.** None.
