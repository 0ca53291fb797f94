# A stop reported success after a job was resumed without workers

**Found by:** An independent tester (a model).

**How it showed:** A job was cancelled with `--force`, and resumed after the last worker had exited. All nodes exited with 143, although no checkpoint
covered its 1,000 published events. They were lost once Kafka deleted the input.

**Cause:** `ShutdownTracker` reused the outcome of the worker's exit, which covered the jobs that ran then. The resumed job no longer counted as cancelled either.

**Fix:** The tracker keeps each job's `resumeCount` with the outcome. After a later resumption, a new shutdown determines its own outcome, and a shutdown that is still active is incomplete.

**Test:** `ShutdownScheduleTest.shutdownAfterAResumptionDoesNotReuseTheEarlierOutcome`, and `reproductions/operator/resumption-without-workers-hides-incomplete-stop`.

**Cost:** The coordinator also exits with 1 if the job that was resumed without workers had been cancelled completely.
