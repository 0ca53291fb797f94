# A cluster's stop reported success although a cancelled job had no final checkpoint

**Found by:** An independent tester (a model).

**How it showed:** After `braid cancel --force`, all nodes exited with 143 on SIGTERM. Kafka then deleted the records that had been read, as the manual
permits. The resumed job failed, and its 1,000 published events were lost.

**Cause:** `ShutdownTracker` judged only the running jobs.

**Fix:** A node that reports the outcome of the cluster's stop takes the worst of that and of the cancelled jobs' stored phases
(`StopOutcome.includeCancelledJobs`). The coordinators log the names of those jobs. The notices between the nodes still carry the outcome of the running jobs,
which the nodes that exit later reuse. A node that exits while the cluster continues reports no outcome, as before.

**Test:** In `ShutdownScheduleTest`, `shutdownIncludesTheOutcomeOfACancellation` and `shutdownReportsTheRowsThatACancelledJobHasNotDelivered`.
`FinalCheckpointIT.clusterDownFailsAfterAForcedCancellation`, and `reproductions/operator/stop-ignores-incomplete-cancelled-job`.
`RepairIT` now deletes the job that it cancels by force, since its cluster must stop with exit code 0.

**Cost:** Every stop of the cluster exits with 1 until such a job is resumed or deleted. That includes all jobs that an earlier release has cancelled: 0.3 did not
wait for their last rows, and the releases before it wrote no final checkpoints. If a final checkpoint is missing, the last commit of the other jobs' group offsets
is that of any incomplete stop, which affects only lag tools.
