# A truncation below a rewrite did not report the lost rows of expired windows

**Found by.** An audit.

**How it showed.** In the simulation, a sink wrote its rows again to the same topic, and the partition then lost the records before that rewrite.
The last row of an expired window was gone, and the job reported nothing.

**Cause.** A rewrite starts a new generation of offsets, as a replaced topic does. The owner could not tell the two apart, and discarded
the positions of its expired windows.

**Fix.** The sink looks up the [marker](restored-result-kafka-keeps-stale-rows.md) of the owner's earlier position. If it is still there, the log is the same,
and the owner moves its entries to the new generation.

**Test.** `ExpiredRowLossTest.truncationBelowAnOrdinaryRewriteReportsTheExpiredWindows`.

**Cost.** One fetch for each distinct position at a rewrite.

**What remains.** The entries are still discarded if Kafka has lost, deleted or compacted that marker by the time of the rewrite. The lost rows
are reported, but not restored.
