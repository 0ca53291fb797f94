# A restored result Kafka kept the stale rows of an owner that was down

**Found by.** An independent test.

**How it showed.** The result topic's Kafka returned to an older copy and reused its leader epoch. One owner was down until the rows of
another had regrown the partition. All nine keys of that owner stayed at an old version in the topic, and the job was `running`.

**Cause.** A [result position](../result-truncation.md) was an offset and a leader epoch, and both matched the regrown log.

**Fix.** A position also has a checksum of the commit marker that ends it: of the broker's timestamp, the producer id and the producer epoch. The sink
has read that marker anyway. It fetches the marker of an owner's position unless that is its own. Another batch there is a loss, which the existing
repair handles. The evidence is in the owner's checkpoint, so it survives a restart of the sink.

A replaced marker does not tell where the logs diverge. So the entries of `WindowOffsets` have checksums too, and an owner of windows presents
them from the last one back until one matches. That also corrects the reported range if the partition had partly regrown before an ordinary check.

| Option | Verdict |
| --- | --- |
| The sink remembers the lowest truncation | A restart of the sink forgets it, and a sink that was down has seen none. |
| The batch's CRC | The log cleaner changes it when it sets the delete horizon. |
| The producer id and epoch alone | The restored transaction coordinator issues them again. |
| Look for a later timestamp before the position | It survives compaction, but records have the workers' clocks. |
| Count a compacted marker as a loss | An idle owner's checkpoint can be older than `delete.retention.ms`. The sink compares that owner's rows instead, and reports nothing. |

**Test.** The three tests named `restoreWithTheSameLeaderEpoch...` in `ResultTruncationTest`, `ExpiredRowLossTest` and `DeduplicationScheduleTest`, and
`ResultWriterIT.successorFetchesTheMarkerChecksumsThatTheCommitsHaveCached`. Random seeds have no marker checksums.

**Cost.** A position takes about 9 more bytes for each partition. The checksum is in the high bits of the stored leader epoch, so earlier
checkpoints read as positions without one. A commit makes no further request. A recovery makes one fetch for each distinct position and partition.
An owner that restarts with a compacted marker causes one scan of the sink's partitions.

**What remains.** A position of release 0.5.0 has no checksum until the owner's next checkpoint. If the regrown batch at the position
is compacted away too before the owner returns, live rows are written again, but lost rows of expired windows are not reported. `ExpiredRowLossTest.restoreWhoseReplacementsAreCompactedIsReported` is expected to fail.

The owner no longer has those rows, and an intact partition shows the same missing marker whenever later rows have superseded its transaction. Reporting it would call each such restart a loss, which
`ResultTruncationTest.earlierPositionInAnIntactPartitionIsNoLoss` forbids. Telling the two apart needs a stored count of each expired window's rows, and a scan that finds them all. That was not built.

## A deduplicated topic

A job with `DISTINCT ON` ignored a compacted marker, and so went on without its lost records. Its topic must not be compacted at all, so no intact topic with the required settings shows one. Its sink now stops there.
The cost is that a topic which was compacted by mistake stops the job at an owner's recovery even without a restore. `DeduplicationScheduleTest.compactedMarkerStopsTheSinkBecauseItCanHideARestore` shows it.
