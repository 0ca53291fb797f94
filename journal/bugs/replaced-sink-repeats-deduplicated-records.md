# Replacing the sink of a DISTINCT ON view wrote records twice

**Found by.** An independent test.

**How it showed.** Three replacements under load wrote 45,283 records for 44,720 input records. After the replacement of a blocked sink, ids also outlived their retention.

**Cause.** Only the old topic knew whether the frame in flight had been committed, and the new sink scans its own. Ids also kept the marks of the dropped sink.

**Fix.** `PlanChange` refuses to drop such a sink without its view. The view has discarded its written records, so a new topic could never be complete.

**Test.** `DeduplicationScheduleTest.sinkIsDroppedOnlyWithItsView`.

**Cost.** None. No release has permitted the drop.
