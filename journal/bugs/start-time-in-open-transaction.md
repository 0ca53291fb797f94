# A job counted events from before its start time

**Found by.** An independent tester (a model).

**How it showed.** A transaction with 100 records before `start_from` and 7 after it was open at the submission. All 107 counted.

**Cause.** Under `READ_COMMITTED`, Kafka reports no match beyond the last stable offset, and the partition then started at that offset.

**Fix.** The lookup includes uncommitted records. Without a match, the partition starts at its end offset, which is read before the lookup.

**Test.** `StartOffsetsIT.startTimeExcludesTheEarlierRecordsOfAnOpenTransaction`.

**Cost.** None.
