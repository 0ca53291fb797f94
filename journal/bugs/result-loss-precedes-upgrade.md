# Result records that Kafka lost before an upgrade were not found

**Found by.** The developers (models), by reading the code.

**How it showed.** Under f62751a, a result partition lost its end and regrew. After the upgrade, the last row of a quiet key still counted one of its two events
(`reproductions/upgrade/result-loss-precedes-upgrade`).

**Cause.** A checkpoint of version 1 or 2 has no leader epochs, so the sink's [check of its position](../result-truncation.md) found only a partition that was still too short.

**Fix.** An owner reads such a checkpoint as one in which every row is unconfirmed (`StoredSinkEdge`). The sink compares the rows with its whole partitions, and writes the missing ones.

**Test.** `StoredSinkEdgeTest`, and the script. `StoredFormats1And2IT` and `ResultTopicUpgradeIT` run such checkpoints on real processes.

**Cost.** An upgrade from the first two releases reads each result topic once. Changed rows and expiry wait for that. In a view with a retention,
[exports and reads of sealed windows](topic-comparison-blocks-exports.md) wait too. This entry first claimed that no HTTP read waits.

**What remains.** A lost row whose window has expired is neither written again nor reported, because those releases stored nothing that shows the loss.
