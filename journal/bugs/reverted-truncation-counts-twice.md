# The repair of a truncation that Kafka had reverted counted records twice

**Found by:** An independent tester (a model).

**How it showed:** A source failed after an unclean election, and the first replica was then elected again. The advised repair
resumed at the old truncation, and a key with 1,000 events had 2,000.

**Cause:** The repair uses the diagnosis from the time of the failure, and nothing checked that the records after the gap were
new.

**Fix:** The source [recognizes the old records](second-unclean-election-counts-twice.md) and stops, and a second repair resumes
after them. The failure also names `braid restart` first, which is exact once the records are back.

**Test:** `AcceptedLossTest.lostRecordsThatASecondUncleanElectionRestoresAreNotCountedAgain`, without replacement records.

**Cost:** None.

**What remains:** The repair does not ask Kafka again, so an operator who accepts the loss anyway needs two repairs, and keeps two
needless gaps.
