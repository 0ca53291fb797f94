# A rebuild lost the count of expired events, or windows of an added sink

**Found by:** The developers (models).

**How it showed:** An owner that once had over 4,096 live window times, as in a backlog, could never again be rebuilt with an
exact `expired_count`. An owner that loses its state during an added sink's fill can leave that sink without its expiring windows.

**Cause:** Above the limit, the owner discarded its counters for good. In the second case its partial tasks hold a horizon that
may or may not have taken effect.

**Fix:** At the limit the owner merges the counters of the older half of its windows. Its count can be restored again once the
horizon has passed them.

**Test:** `ExpiryScheduleTest.ownerThatHadTooManyWindowsIsRebuiltExactlyOnceTheyHaveExpired`.
`AcceptedLossTest.addedSinkGetsASealedWindowWhoseOwnerIsRebuiltBeforeTheFill` is expected to fail.

**Cost:** Checkpoint metadata of version 4 has one more time.

**What remains:** The count cannot be restored while merged windows are live, nor after a checkpoint of version 1 or 2 or one that
had already discarded its counters.

The added sink's windows have no exact repair. They were sealed, and a replay cannot tell which events came before the seal, so
new rows could differ from the final ones in other topics. Each of these cases needs `--accept-loss`.
