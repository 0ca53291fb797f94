# Records that a second unclean election restored counted twice

**Found by:** An independent tester (a model).

**How it showed:** An unclean election removed 1,000 counted records, and the loss was accepted. A second one returned to the
first replica. After the advised repair, their key had 1,900 events. In a scripted schedule they also counted twice without any
failure, if the second leader had got no record.

**Cause:** A gap did not store how far the job had read in the lost log. So the repair resumed after what the latest generation
had read, and the source could not recognize the old records.

**Fix:** The gap of a truncation stores the offset and the leader epoch of the last record that was read. A source that meets such
records again stops with `DIVERGED`, and that repair resumes after all that any generation has read.

**Test:** `AcceptedLossTest.lostRecordsThatASecondUncleanElectionRestoresAreNotCountedAgain`.

**Cost:** A later `diverged` repair skips up to that offset, even if the lost records have not returned. It names that range.

## A source that has just restarted

Such a source knew only what its checkpoint had read, and a gap of an earlier release has no such position at all. The gap of a restarted source now
stores the lost leader epoch with an unknown offset, so that any later record of that epoch stops the source. An earlier release's truncation implies
the same for the epoch of the record before it.

**Test:** `AcceptedLossTest.restoredRecordsBeyondARestartedSourcesCheckpointAreNotCountedAgain`, and
`LeaderEpochHistoryTest.truncationOfAnEarlierReleaseRefusesRecordsOfTheLostLeaderEpoch`.

**Cost:** With an unknown offset, the second repair resumes at the partition's end. It so omits the records since the second election, and names that range.

**What remains:** An earlier release's gap does not name the lost epoch if its cause is `diverged`, or if the loss began with a leader's first record.
Nothing that was stored tells those records from their replacements.

So no exact fix is possible. The records that the second election exposes can be those that the job counted before the gap, or those of
another replica that it never read. The earlier release stored the same gap in both cases, and later checkpoints keep neither the lost
epochs nor the offsets of a row's events. Reading the records doubles them in one case, and skipping them loses them in the other.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. A batch with a lower leader epoch than the one before it now stops the source, also after a gap of an earlier release.
The proof above rules out only an exact continuation. Stopping and naming the range is safe in both histories.
`GapAtUpgradeTest.recordsThatASecondUncleanElectionRestoresAreNotCountedAgain` has 18 schedules, of which 6 count twice without the check at a source's start.
