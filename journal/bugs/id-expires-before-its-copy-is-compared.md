# An id expired within its retention

**Found by.** Simulation seeds after the feature had landed: 4 of 3,000, and two earlier ones. The first 1,100 had passed.

**How it showed.** `DeduplicationChecker` saw a second record of an id within the retention. No id was lost.

**Cause.** There were two.

1. Until the sink's first status, a restored edge has its scan offsets as confirmed offsets, and `BacklogAge` sampled those. The end of the restored scan raised the scan offsets above that sample,
   so rows that had spilled since the restore counted as confirmed. That also made `lag_ms` too low in any job.
2. After a backward step of its clock, an owner stamped new ids below its horizon.

**Fix.** A sample has the offsets of the confirmed position. A stamp is at least a retention after the horizon. An owner on another worker could still expire an id early, which was [fixed later](slow-clock-expires-ids-early.md).

**Test.** `DeduplicationScheduleTest.endOfARestoredScanConfirmsNoLaterCopy` and `idIsRetainedAfterABackwardStepOfTheOwnersClock`, each with a mutation.
The first depends on seeds, of which about one in 9,000 shows the bug. Changes of the sinks' timing made both original seeds miss it, so a third was added. A first scripted schedule did not catch the mutation.
`endOfARestoredScanDoesNotAdvanceTheTopicsTime` now does, because it checks the topic's `complete_through` in place of an expiry.
