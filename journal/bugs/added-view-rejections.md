# rejected_count omitted the rejections of added views

**Found by.** The developers (models).

**How it showed.** An added view rejected 200 of 1,000 records, and the job's `rejected_count` was 0.

**Cause.** The total left out the sources of added views.

**Fix.** Those sources also count which of their records the earlier views reject, and the total [counts each record
once](../input-rules-version-2.md#decisions).

**Test.** `EarlierGroupsTest` and `RejectionHistoryTest`.

**Cost.** An added view's source evaluates the earlier views on each record that it rejects.
