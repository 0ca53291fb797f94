# A deleted job's delayed write lowered a version in the next job's topic

**Found by.** An independent test of the connectors.

**How it showed.** A sink's first request was delayed. The job was deleted by force, and a new one took its unused topic. Consumers got the versions 14 and 3.

**Cause.** The jobs have different transactional ids, so nothing fenced the old writer. It checked for other producers' records only in partitions without a marker, and the reservation always puts one into partition 0.

**Fix.** Until a writer has committed rows, it checks every partition before its commit. After that the topic is used, and no other job can take it.
Fencing at the deletion was not chosen, because a forced deletion must work while Kafka is down.

A second independent test delayed the write to a partition that the new job had not used yet, and it was still committed. So a closed writer aborts its first rows. Merely not committing them blocked the new job's sink until the transaction's timeout.

A writer on a worker that is cut off from the coordinators is not closed, and its first write could still land in such a partition. So a submission that finds its cluster's earlier reservation
appends a marker to every partition, and then checks again that the topic has only markers. A delayed write after the marker fails the writer's check, and one before it refuses the submission.
A first reservation still marks only partition 0, because no earlier writer can exist.

**Cost.** The refused transaction of a writer that is not closed stays open until its next initialization or its timeout, and blocks the partition's consumers until then. A repeated submission for a topic needs a leader for each partition.

**Test.** `ResultWriterIT.writerCommitsNoFirstRowsAfterThoseOfAnotherJob`, `writerThatIsNotClosedCommitsNoFirstRowsToAnotherJobsTopic`, `firstRowsBetweenASubmissionsCheckAndItsReservationRefuseIt` and `LargeTopicWriterIT.closedWriterDoesNotCommitItsFirstRows`.

**A regression.** An independent test found that a topic of 32 or more partitions could then never be submitted again. Its sink had fenced the reservation's producer, so that producer's next marker was refused for good.
Each repeated submission now uses a new transactional id. `ResultWriterIT.largeTopicCanBeReservedAgainAfterEachStartOfASink` shows it.
