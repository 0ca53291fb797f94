# A resumed job can stay `recovering` for a whole commit interval

**Found by:** An independent tester (a model).

**How it showed:** A job with `commit_interval_ms = 60000` was cancelled and resumed under load. Its sinks stayed `catching_up`,
and `braid submit` took 62 s. Only the status and the waiting time were affected.

**Cause:** By the code, `RowSender` tells a sink that its owner is current only in a new frame, or in a notice while no frame is
unconfirmed. If the second frame leaves before the owner is current, its confirmation takes a commit interval.

**Fix:** With a commit interval above 1 s, a notice also says that the owner is current while a frame only waits for that interval. That
also covers the last frame of a long snapshot. Confirming such frames at once would have written rows more often than `commit_interval_ms`.

**Test:** `SlowSinkScheduleTest.restartedSinkRunsWhileALaterFrameWaitsForTheCommitInterval`, and
`reproductions/jobs/resumed-job-recovers-for-commit-interval`.

**Cost:** Such a sink can be `running` just before that frame's commit has ended.
