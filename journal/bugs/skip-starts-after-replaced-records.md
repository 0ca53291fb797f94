# A skip after a restore of Kafka missed an event before its gap

**Found by.** The simulation, in the seed -309899156.

**How it shows.** Kafka loses the records from offset 4 on, and writes a new one there in the same leader epoch. The source reported a truncation at offset 5, and after the skip the rows lacked the new event.

**Cause.** For a position beyond the end of the present leader epoch, Kafka names the end of its log as the truncation. Only the lookup of the epoch's first batch could show that the loss began earlier. That batch was
in an open transaction, so it was missing, which counted as a pass. After a memory snapshot, the first batch is even unchanged.

**Fix.** The halted source also looks up its last batch. If a batch is missing although no later leader exists, no election explains the loss, and its kind becomes `diverged`. The gap then names all records before its end as possibly lost.

**Cost.** One more lookup after a truncation.

**Second fix.** A memory snapshot can be followed by new records and then by an election, all before the source's next fetch. That looked like a truncation at the election, so after the skip the rows lacked the new records before it,
and the gap did not name them. The source now keeps up to 256 checksums of fetched batches in memory (`RecentBatches`), and also looks up the last one before the truncation. That costs up to 7 KB for each source, and one more lookup.

**What remains.** The loss passes if no kept checksum lies among the new records. They must then all fall between two samples, which are at most one fetch apart for the latest records, and further for older ones.
A restarted source has none. An exact check would need a stored checksum of every batch, since Kafka can end its log after any of them.

**Test.** `RestoredKafkaScheduleTest.truncationWithinALeaderEpochHasNoKnownOffset` and `memorySnapshotThatAnElectionFollowsHasNoKnownOffset`. `memorySnapshotWithinOneFetchHasNoKnownOffset` is expected to fail.

**A suspicion that was not confirmed.** An outdated reply that a batch is missing could make an ordinary truncation permanent. Only the leader of the batch's own epoch, or of an earlier one, gives that reply, and the former has then lost the batch.
So it takes a deposed leader and a real truncation before the lookup's next retry, and the effect is a stop and a wider gap, not a wrong row. Repeating the lookup at the halt would discard true evidence once an election has followed. This follows from the code, and has no test.
