# The merges of scanned versions delayed healthy owners' rows

**Found by:** An independent test of the sinks' lookups after a recovery.

**How it showed:** On a disk with 20 ms a read, one owner with four sinks on each worker restarted. The rows of healthy owners were 4.3 s late, against 0.3 s on a fast disk.

**Cause:** The earlier fix ended a step of lookups after 16 reads, but not a step of the merge that precedes them. That step made up to 1,024 reads. The sinks of one owner merge at the same time, so they took all four background threads, and no frame was encoded.

**Fix:** A step of that merge also ends after 16 reads.

**Test:** `WrittenVersionsTest.runsAreMergedForLookupsInStepsWithFewReads`.

**Cost:** One more turn of the event loop for each 8,192 entries.

**What remains:** The merges during a scan of over 4 million records keep their long steps, because shorter ones would fall behind the scan. Such a scan follows only a repair or a loss of result records.
