# A sink with withheld rows waited for its commit interval before it ran

**Found by.** An independent tester (a model).

**How it showed.** A resumed job with expiring windows and `commit_interval_ms = 60000` was running only after 62 s.

**Cause.** While an owner withheld rows of its snapshot, it sent a frame of other rows, which the sink confirms after the interval.
[The earlier fix](resumed-job-recovers-for-commit-interval.md) applied only once the whole snapshot was sent.

**Fix.** A current owner also reports a sink as current while the rest of the snapshot waits behind such a frame.

**Test.** `SlowSinkScheduleTest.restartedSinkRunsWhileWithheldRowsWaitForTheCommitInterval` and `reproductions/upgrade/long-commit-interval-delays-resumption`.

**Cost.** Such a sink is `running` while those rows still wait for the commit interval.
