# A deleted job's delayed write lowered a version in the next job's topic

**Found by.** An independent test of the connectors.

**How it showed.** A sink's first request was delayed. The job was deleted by force, and a new one took its unused topic. Consumers got the versions 14 and 3.

**Cause.** The jobs have different transactional ids, so nothing fenced the old writer. It checked for other producers' records only in partitions without a marker, and the reservation always puts one into partition 0.

**Fix.** Until a writer has committed rows, it checks every partition before its commit. After that the topic is used, and no other job can take it.
Fencing at the deletion was not chosen, because a forced deletion must work while Kafka is down.

**Cost.** The refused transaction stays open until its timeout, and blocks the partition's consumers until then.

**Test.** `ResultWriterIT.writerCommitsNoFirstRowsAfterThoseOfAnotherJob`.
