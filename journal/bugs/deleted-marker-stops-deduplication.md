# A deleted transaction marker stopped a deduplication job

**Found by.** An independent test. Reading the code for the same mistake found the two cases of a stop.

**How it showed.** An idle job's sink wrote a marker after a restart of the broker, and the topic's retention deleted it. At the next recovery the sink failed for good, and its message advised `--from`, which is refused for such a job.

**Cause.** A sink must read its topic from the scan offsets in the owner's checkpoint, and those stayed behind the topic's end in three ways:

1. Scan offsets that rose without input caused no checkpoint.
2. A stop wrote its final checkpoints before it delivered the last rows.
3. An owner that had finished its stop learned late of other owners' records in the same partition.

**Fix.** A rise of the scan offsets causes two checkpoints. A stopping owner reports its rows as delivered only once a backup has its last scan offsets, and a stopping sink reports each commit to all its owners.
The advice for such a job names a new result topic.

A second independent test found a fourth way. In a topic of 32 partitions, closing the writer committed a transaction that it had opened early, after the final backups. Such a job now opens none early, which adds two replication rounds to its writes.
`LargeTopicWriterIT.writerOfADeduplicatedTopicAppendsNothingAfterItsLastCommit` shows it.

**Not built.** A scan could skip deleted offsets that cannot hold a record of its owner. No stored fact proves that: timestamps belong to the producers, and a flag that is saved before the first row after an idle period would make that row wait for the store.
So the job still stops if the owner is down from a marker until that marker's deletion. `ownerRecoversAfterAMarkerIsWrittenAndDeletedWhileItIsDown` is the expected failure.

**Test.** `DeduplicationScheduleTest.ownerRecoversAfterTheMarkerOfAnIdleTopicIsDeleted` and `jobResumesAfterItsTopicHasExpiredDuringACancellation`, with three mutations, and `deletionOfRecordsThatARecoveryMustCompareStopsTheSink`.

**Cost.** Each stop of such a job writes two more checkpoints and a backup for each owner.

Once Kafka has deleted the offsets, it cannot say whether they held a marker or the owner's records after its checkpoint. The checkpoint and the input are the same in both histories if the owner has replayed any id.
Going on would write such an id twice, which `deletionOfRecordsThatARecoveryMustCompareStopsTheSink` forbids. The stop loses no record, and takes an outage of seven days with the default retention.
