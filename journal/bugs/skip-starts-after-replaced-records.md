# A skip after a restore of Kafka missed an event before its gap

**Found by.** The simulation, in the seed -309899156.

**How it shows.** Kafka loses the records from offset 4 on, and writes a new one there in the same leader epoch. The source reported a truncation at offset 5, and after the skip the rows lacked the new event.

**Cause.** For a position beyond the end of the present leader epoch, Kafka names the end of its log as the truncation. Only the lookup of the epoch's first batch could show that the loss began earlier. That batch was
in an open transaction, so it was missing, which counted as a pass. After a memory snapshot, the first batch is even unchanged.

**Fix.** The halted source also looks up its last batch. If a batch is missing although no later leader exists, no election explains the loss, and its kind becomes `diverged`. The gap then names all records before its end as possibly lost.

**Cost.** One more lookup after a truncation.

**What remains.** If a memory snapshot is followed by new records and then by an election, all before the source's next fetch, the loss looks like a truncation at that election. The source keeps no checksum between an epoch's first batch and its last.

**Test.** `RestoredKafkaScheduleTest.truncationWithinALeaderEpochHasNoKnownOffset`.
