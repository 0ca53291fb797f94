# After a take-over, a job with an old gap read its topic once for each owner

**Found by:** An independent tester (a model).

**How it showed:** With 32 owners and 500,000 rows, the sink read 53 times the topic's size before it wrote a new row.

**Cause:** d91823de reset all scan offsets, so each edge began a `RemovedKeySearch`.

**Fix:** That commit is reverted. No release contained it.

**Test:** `reproductions/operator/take-over-scans-topic-per-owner`.

**Cost:** [The bug that it fixed](take-over-keeps-lowered-rows.md) is open again.
