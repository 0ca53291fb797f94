# A deleted job's delayed write lowered a version in the next job's topic

**Found by.** An independent test of the connectors.

**How it showed.** A sink's first request was delayed. The job was deleted by force, and a new one took its unused topic. Consumers got the versions 14 and 3.

**Cause.** The jobs have different transactional ids, so nothing fenced the old writer. It checked for other producers' records only in partitions without a marker, and the reservation always puts one into partition 0.

**Fix.** Until a writer has committed rows, it checks every partition before its commit. After that the topic is used, and no other job can take it.
Fencing at the deletion was not chosen, because a forced deletion must work while Kafka is down.

A second independent test delayed the write to a partition that the new job had not used yet, and it was still committed. So a closed writer aborts its first rows. Merely not committing them blocked the new job's sink until the transaction's timeout.

**Not fixed.** A writer on a worker that is cut off from the coordinators is not closed. Its first write can still land in such a partition, if the deletion and the new submission fit into that request's 15 s.
A reservation with a marker in every partition would close that. `ResultWriterIT.writerThatIsNotClosedCommitsNoFirstRowsToAnotherJobsTopic` is expected to fail.

**Cost.** The refused transaction of a writer that is not closed stays open until its next initialization or its timeout, and blocks the partition's consumers until then.

**Test.** `ResultWriterIT.writerCommitsNoFirstRowsAfterThoseOfAnotherJob` and `LargeTopicWriterIT.closedWriterDoesNotCommitItsFirstRows`.
