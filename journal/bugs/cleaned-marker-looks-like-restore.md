# A marker that the log cleaner had rewritten looked like a restore of Kafka

**Found by.** An independent test.

**How it shows.** An input topic with transactions is compacted by mistake, and the source stops. After the correction of the policy, it failed with "has other records at offset 5". An exact repair was refused,
although no needed record was missing.

**Cause.** The cleaner sets a delete horizon in the marker of an emptied transaction, and in a batch with a tombstone. That changes the CRC but removes no record, and `ReplacementCheck` recognized compaction only by missing records.

**Fix.** A batch with a delete horizon is no evidence. Only the cleaner sets one.

**Test.** `ReplacementCheckTest`.
