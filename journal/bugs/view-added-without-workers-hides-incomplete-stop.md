# A view that was added after the last worker's exit hid an incomplete stop

**Found by:** An independent tester (a model).

**How it showed:** An update added a view without a sink between the exits of the last worker and of the coordinator. Both exited with 143.
After Kafka had deleted the records that the job had read, the view's source failed at the next start.

**Cause:** `ShutdownTracker.recheckJob` compared the job's sinks with those of the workers' stop, but not its groups of views.

**Fix:** A job that has gained a group makes the outcome `INCOMPLETE_CHECKPOINTS`.

**Test:** `ShutdownScheduleTest.shutdownReportsAViewThatWasAddedAfterTheWorkersExit`, which fails without the fix, and
`reproductions/operator/view-added-without-workers-hides-incomplete-stop`.

**Cost:** Such a stop exits with 1 even if the view needs none of the input that the job has read.

**What remains:** A peer's [delayed notice](sink-added-without-workers-hides-incomplete-stop.md) of the workers' outcome can still hide the update.
