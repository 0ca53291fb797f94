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

## Third fix: a retention of many windows

A view whose retention holds over 4,096 windows, such as one-second windows that are kept for ten hours, exceeded the limit at all times.
No rebuild of its owners was ever exact.

**Fix:** A horizon now stops only at an expiry boundary (`WindowPlan.findExpiryBoundary`), and an owner keeps one counter for each boundary.
A retention holds 1,024 to 2,047 boundaries. In a view with fewer than 2,048 windows in its retention, every window's end is one, as before.
Boundaries depend only on the view, so a rebuilt owner has the same. No format has changed.

**Test:** `ExpiryScheduleTest.ownerWhoseRetentionHoldsManyWindowsIsRebuiltExactly`, and `reproductions/operator/long-retention-loses-expired-count`.

**Cost:** Such a view's horizon lags by up to a 1,024th of the retention more. An earlier release's horizon can lie between two boundaries, so a rebuild
can need `--accept-loss` until the next one takes effect. The upgrade has no test.

**What remains:** Live windows that span over 4,096 boundaries, after a backlog or with future times.
`ExpiryScheduleTest.ownerThatHasTooManyWindowsIsRebuiltWithoutALoss` is still expected to fail. A fix is possible. None of these was built:

| Option | Obstacle |
| --- | --- |
| Merge the newest windows, or raise the limit | It passes that test, but only moves the loss to a later horizon or a larger backlog. |
| Widen the boundaries with the span of the live windows | One far future time or a long backlog would delay an expiry beyond its documented lag. |
| Sum the versions of the sealed rows with a scan | Each step of the horizon scans the whole state, and a successor that adopts a horizon needs the sum at once. |
| Back up the count of expired events with the cursors at which it was taken | This needs no counters, and is the most promising. Sources must cut the replay at those cursors, which changes the protocol, and each backup grows with the partitions. |

## Last fix: the owner restores its own backup

A horizon now [takes effect only once the owner's backup holds it](../rebuilding-expiry.md#the-horizon-moves-into-the-tasks-own-backup). The backup has
the count and the cursors of one instant, so it needs no counters by window. This is the table's last option, without a change of the protocol.
`ExpiryScheduleTest.ownerThatHasTooManyWindowsIsRestoredExactly` replaces the expected failure. An upgraded owner that has no backup yet, and whose
count cannot be restored, stays stopped.
