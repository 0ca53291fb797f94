# A sink compared rows with a superseded record

**Found by:** A developer (a model), in a review of the fix for an [omitted row](topic-omits-row-after-lowered-row.md). It was reproduced only in the simulation.

**How it showed:** An accepted loss lowered a key from version 5 to 2. Three schedules then went wrong.

- The owner restored a checkpoint from the middle of its snapshot. At version 3 the sink failed, and reported another loss of input.
- The sink had no working disk. When resent events restored the row of version 5, the topic stayed at 2.
- The transaction with version 2 aborted, and the events were resent. The topic got version 5 twice.

**Cause:** A scan skipped offsets: settled ranges, those between the ranges of owners that share it, and, without a disk, the earlier frames of the
same snapshot. If the lowered record was there, the scan held the record before it as the key's last. In the third case, a scan outlived the abort with its mark.

**Fix:** Once a job has accepted a loss of input, each scan covers all its owners' records from its first offset on, and `RecentVersions` replaces a scan
only if it does so too. A new initialization clears the marks, because the next scan finds the records that were committed.

**Test:** `LoweredRowScheduleTest`. Its test of a failed commit passed before, and guards the clearing of the marks. No schedule covers a shared scan or `RecentVersions` alone.

**Cost:** Such a job never uses settled ranges again. After a fault during a spill, its sink reads all that it has written since the spill's scan offsets.
Ending that would need the offset of the last lowered record, which nothing stores. Other jobs are unaffected.
