# After a take-over, a sink lowered versions without a failure

**Found by:** An independent tester (a model).

**How it showed:** Kafka had lost published input, and an older copy of the store took the topics over. All 100 versions fell, although no loss was accepted.

**Cause:** d91823de put the sinks into a new generation. By the code, a full scan then starts at an offset of generation 0, so `TopicScan.followsJobStart` is false for its
first request, and those records count as version 0. The same may apply to a sink that was rebuilt for another reason, which has not been reproduced or fixed.

**Fix:** That commit is reverted. No release contained it.

**Test:** `reproductions/operator/take-over-hides-input-loss`.

**Cost:** [The bug that it fixed](take-over-keeps-lowered-rows.md) is open again.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. The scan of a replaced topic now takes the versions of all its records.
