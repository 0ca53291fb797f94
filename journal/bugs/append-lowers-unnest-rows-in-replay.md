# After an appended aggregate, a replay rejected counted records

**Found by.** An independent test of appended aggregates.

**How it showed.** A row of a view with `UNNEST` was read with version 6, and with version 1 after an update and the loss of a worker. The job stayed `running`.

**Cause.** The limit on one record's rows charged every word of the layout. An update widens the layout for all offsets, so records near the limit that had been counted were rejected in a replay (R1).

**Fix.** `DeltaBuffer` charges only the generations that have started at the record's offset. The limit of windows without `UNNEST` counts keys and blobs only, so it lacked the mistake.

**Test.** `OutputChangesTest.appendedAggregateRejectsNoEarlierRecordByItsSize`.
