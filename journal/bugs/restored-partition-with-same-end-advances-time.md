# `complete_through` passed a restored partition that had regrown to the same end

**Found by.** Reading the code, in the search for [the same mistake](missing-batch-releases-its-cursor.md) elsewhere.

**How it shows.** The source keeps running while Kafka is restored, and the partition regrows to exactly the source's position. In a simulated schedule, `complete_through` passed the new events until the reader's next fetch.

**Cause.** Only the reader compared its last batch. The monitor saw the same end offset and leader epoch as before, and a mark at that offset needs no fetch.

**Fix.** After 2 s without offsets, such a mark waits for a lookup of the last batch. A restarted source needs none, because it looks up its receivers' batches.

**Cost.** An idle source fetches one more batch after each such pause.

**Test.** `RestoredKafkaScheduleTest.completeThroughWaitsIfARestoredPartitionRegrowsToTheSameEnd`.
