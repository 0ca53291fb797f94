# With a long commit interval, a failed sink task still stopped a fill

**Found by:** An independent tester (a model).

**How it showed:** With a `commit_interval_ms` of 30,000 and one of three sink tasks held, 17 of 28 keys of the other tasks had no row for over 35 s.

**Cause:** [The first fix](failed-sink-task-stops-fill.md) ignored an edge only once it counted as stalled, which takes over two commit intervals.

**Fix:** A fill's frames are confirmed at once, so it waits only 1 s for an edge that trails the others.

**Test:** The last case of `AddedSinkScheduleTest.heldSinkTaskDoesNotStopTheFillOfTheOtherTasks`, and `reproductions/faults/long-commit-interval-stops-fill`.

**Cost:** The rows of a sink task that is merely slower than the others can spill during a fill.
