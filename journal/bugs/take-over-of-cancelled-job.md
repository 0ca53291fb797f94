# The manual misdescribed the takeover of a cancelled job

**Found by.** An independent tester (a model).

**How it showed.** After a store had moved, `braid repair --take-over` answered that a cancelled job has no failed task, although the manual said to run it for each job.

**Cause.** A job's sinks find the other owner only when they start. They then fail, name the command, and write no row, so the behaviour is safe.

**Fix.** The manual says to resume the job first.

**Test.** `reproductions/jobs/take-over-of-cancelled-job`.

**Cost.** None.
