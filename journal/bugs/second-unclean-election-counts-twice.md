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

**What remains:** Gaps of earlier releases lack that position. A source that restarted just before it found the truncation knows
only what its checkpoint had read.
`AcceptedLossTest` has an expected failure for the restarted source.
