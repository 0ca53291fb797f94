# A reassignment reported lost rows although none was lost

**Found by.** An independent tester (a model), with `reproductions/connectors/compacted-epoch-counts-as-loss`.

**How it showed.** After a compacted result partition was reassigned and an idle owner restarted, the job was `degraded` with `expired_rows_lost`.

**Cause.** Compaction had removed a leader epoch that held only a marker, so the new replica did not know it, as after a truncation. The owner had
recorded each confirmed window for all partitions of the sink task, and so placed an expired window in that epoch.

**Fix.** A window is recorded only for the partitions that got its rows.

**Test.** `ExpiredRowLossTest.partitionWithoutARowOfAnExpiredWindowReportsNoLoss`.

**Cost.** If a sink task has several partitions, its owners hash each window's key once more. The sink still logs a suspected loss in that case and
compares all rows with its topic, because Kafka's answer does not tell the two causes apart.
