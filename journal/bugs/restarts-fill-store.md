# Frequent restarts can fill the object store

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** In a [soak run](../soak-runs.md#the-second-hour) with 73 faults, the store grew to 16 GB and took no further checkpoint.
All rows were exact.

**Cause.** A task deletes nothing until its restore is complete, and each restart abandons its compactions.

**State.** No fix was attempted.

**Test.** `DeletionTest.garbageIsCollectedDuringASlowRestore` is an expected failure.
