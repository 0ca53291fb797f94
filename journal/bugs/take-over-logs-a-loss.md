# A take-over is logged as a loss of result records

**Found by:** A developer (a model).

**How it showed:** After `--take-over`, sinks log that Kafka has lost committed rows, and count that in the metric behind `BraidResultRecordsLost`.

**Cause:** The [comparison after a take-over](take-over-keeps-lowered-rows.md) reuses the rewrite that follows a loss, and the cluster state does not say which one it is.

**Fix:** That comparison is reverted. No release contained it.

**Test:** `reproductions/operator/take-over-repeats-no-rows --log`.

**Cost:** [The bug that it fixed](take-over-keeps-lowered-rows.md) is open again.
