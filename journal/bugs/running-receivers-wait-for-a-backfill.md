# Running owners waited for the replays of lost ones

**Found by.** The developers (models), in a rack loss on 119 machines.

**How it showed.** A source that was lost with 273 owners read no new record for over 2.6 s while it backfilled 280,168 records for them. Its events were 6.5 s late for healthy owners too.

**Cause.** This is inferred from the code, and reproduced in simulation for partial tasks. The source had read ahead before it knew any cursor, so the cursors of running receivers lay inside its combined batches.
Each needed the rest of one batch again, and the backfill served the lowest offset first. While no owner had caught up, their majority also paused the source (R4).

**Fix.** [Uncombined batches](../recovery-convoy.md) serve the owners' cursors at once. Where deltas stay combined, the first piece of a running receiver precedes the replays.

**Test.** `RecoveryWorkTest.runningPartialTasksDoNotWaitForTheBackfillOfALostOwner` and `sourceDerivesEachRecordOnceForOwnersThatRestoreAfterIt`.

**Cost.** The backfill's reader moves away and back once, which takes two more rounds of fetches.
