# A busy partition counted as idle

**Found by.** An independent tester (a model).

**How it showed.** Only payments had the window's time, and in one partition 40 clicks followed each group of payments. Of 1,200 old
payments that arrived in order, 450 expired.

**Cause.** `PartitionClock` searched only the last 32 offsets of a read, and reported activity only for a record with a valid time among
them.

**Fix.** Every record counts as activity, and the clock searches each read backward until it has five times.

**Test.** `InputProgressScheduleTest.partitionWhoseRecordsHaveNoValidTimeIsNotIdle`.

**Cost.** If few records have a time, the event loop decodes most records once more for each view with a retention. A partition that keeps
getting records, but none with a time, stops the view's expiry. Counting it as idle would lose its next payment in a replay.
