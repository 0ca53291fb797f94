# A blocked sink delayed a cancellation until it was forced

**Found by.** The developers (models).

**How it showed.** `braid cancel` waited for its whole timeout, and the job stayed `cancelling`.

**Cause.** [The wait for the last rows](cancel-skips-last-rows.md) had no limit.

**Fix.** An owner reports `DELIVERY_BLOCKED` once each sink task that lacks rows has confirmed nothing for 45 s of the stop. The job then stops with
its final checkpoints and `has_delivered_rows: false`. The command prints the job's last problems, which name the topic and the cause, and exits with 1.

**Test.** `CancelScheduleTest.cancellationEndsWithoutTheRowsOfABlockedSink` and `BraidTest.cancellationWithUndeliveredRowsPrintsTheLastProblems`.

**Cost.** A sink that reads its topic back for longer than that also counts as blocked. Its rows are written when the job resumes.
