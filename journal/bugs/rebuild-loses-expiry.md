# A rebuild lost the count of expired events, or windows of an added sink

**Found by:** The developers (models).

**How it showed:** An owner that once had over 4,096 live window times, as in a backlog, could never again be rebuilt with an
exact `expired_count`. An owner that loses its state during an added sink's fill can leave that sink without its expiring windows.

**Cause:** Above the limit, the owner discarded its counters for good. In the second case its partial tasks hold a horizon that
may or may not have taken effect.

**Fix:** At the limit the owner merges the counters of the older half of its windows. Its count can be restored again once the
horizon has passed them.

**Test:** `ExpiryScheduleTest.ownerThatHadTooManyWindowsIsRebuiltExactlyOnceTheyHaveExpired`.
`AcceptedLossTest.addedSinkGetsASealedWindowWhoseOwnerIsRebuiltBeforeTheFill` tests the second fix.

**Cost:** Checkpoint metadata of version 4 has one more time.

**What remains:** The count cannot be restored while merged windows are live, nor after a checkpoint of version 1 or 2 or one that
had already discarded its counters.

**Second fix:** The cluster state now [records](../checkpoint-records.md) which horizon has taken effect. A rebuilt owner with an added sink adopts
only that one, so the sink gets the later windows, unless the rebuild lacks input. A replay cannot tell which events came before their seal, so
they also take their late events, and the repair still needs `--accept-loss` for `expired_count`.
