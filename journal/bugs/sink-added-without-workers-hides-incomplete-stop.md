# A stop reports success after a sink was added without workers

**Found by.** An independent tester (a model).

**How it showed.** The last worker got SIGTERM, an update added a sink, and the coordinator got SIGTERM. Both exited with 143, and the new topic was empty.

**Cause.** `ShutdownTracker` reuses the outcome of the worker's exit unless a job has been resumed since. It compares no sinks or views, and does not repeat
the check for deleted result records.

**Fix.** The tracker keeps each job's definition with the outcome. A sink that was added or rebuilt since then makes the stop report undelivered rows.
A shutdown that reuses an outcome also repeats the check for deleted records.

**Test.** `ShutdownScheduleTest.shutdownReportsASinkThatWasAddedAfterTheWorkersExit` and `shutdownAfterTheWorkersExitChecksForDeletedRecordsAgain`, and
`reproductions/operator/sink-added-without-workers-hides-incomplete-stop`, also with `--deletion`.

**Cost.** A coordinator that exits after the workers needs Kafka too. Without it, it exits with 1 after 15 s.

**What remains.** `ShutdownScheduleTest` has an expected failure for each of these.

- The check is not repeated for a job that has a sink with expiring windows. Without owners it takes every deleted row for a live one, so an ordinary
  stop would exit with 1 once the topic's retention has deleted anything. Nor is it repeated for a job that is being cancelled, whose cancellation
  discards the check while it waits for workers. That second case has no test.
- `ShutdownNotice` does not name the state that it covers, so its receiver takes its own. A notice that is delayed beyond a resumption or an update covers
  that change too. An exact fix needs a new field in the message, and was not tried.
