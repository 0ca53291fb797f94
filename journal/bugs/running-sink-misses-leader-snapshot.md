# A running sink missed the rows that a leader's memory snapshot had lost

**Found by.** An unconfirmed lead from reading the code, and then the simulation. It has not been shown on Kafka.

**How it showed.** The broker of a result partition resumed from a memory snapshot just before a commit, while the transaction coordinator on another broker kept running. The keys whose last rows were lost stayed at an old version in the topic, and the job was `running`.

**Cause.** Such a leader keeps its epoch and accepts the producer. After a commit, the sink adopted whatever end offsets the writer returned, even lower ones, and its owners replaced their positions with those.
The lead had suspected only an equal offset, which kept the old marker's checksum. A restore of the whole Kafka cluster was noticed, because its coordinator fences the producer.

**Fix.** A commit fails unless each partition has grown by at least the number of its records. The sink then initializes again, and the check of the owners' positions finds the loss.

**What remains.** The sink does not know how many markers a commit has written, so a loss of at most that many offsets passes. In a topic of under 32 partitions that is normally one, the previous marker, and the new one commits its rows.

**Cost.** One pass over the batch's records for each commit.

**Test.** `ResultTruncationTest.restoreJustBeforeACommitIsFoundByTheRunningSink`.
