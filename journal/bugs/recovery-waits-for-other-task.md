# A recovering task can wait for a source or partial task that is down

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** Keys that were never split stay unavailable until the other task returns, in [these
cases](../../docs/promises.md#exceptions).

**Cause.** Only the other task's state can then show that a row covers all that was published before.

**State.** [Replay tasks](../replay-tasks.md) and [markers](../split-key-markers.md) have removed the wait from ordinary recoveries. Reading
the other task's state would break P4.

**Test.** `ReplayScheduleTest` has an expected failure for a source. `MarkerScheduleTest` asserts that an owner waits for a partial task
where it must.
