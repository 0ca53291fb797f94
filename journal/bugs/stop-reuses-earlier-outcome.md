# A cluster's stop reuses the outcome of an earlier stop

**Found by:** An independent tester (a model), who reviewed the [final checkpoints on SIGTERM](sigterm-writes-no-final-checkpoints.md).

**How it showed:** All workers were restarted with SIGTERM while the coordinator kept running, and the cluster was stopped while
the tasks restored. Every node exited with 143, although published rows were in no checkpoint. After Kafka had deleted the
input, 16 of 26 tasks failed (`reproductions/jobs/stop-reuses-earlier-outcome`).

**Cause:** A coordinator keeps a complete outcome for the nodes that exit later, and discarded it only once a task published
without a stop request. A restoring task got the second request first, and then published under its remaining lease.

**Fix:** The coordinator remembers the newest worker session at the time of the outcome. A stop does not reuse that outcome if
any task is placed on a later session.

**Test:** `ShutdownScheduleTest.shutdownDuringARestoreDoesNotReuseTheOutcomeOfTheWorkersExit`.

**Cost:** Such a stop waits for the restores and for new final checkpoints.

## Second fix

A delayed notice of a peer could still cover a later resumption, and topics with expiring windows were not checked again. The [stop record](../stop-record.md) replaces the outcome in memory.
`ShutdownScheduleTest.delayedNoticeOfAPeerDoesNotCoverALaterResumption` and `shutdownAfterTheWorkersExitChecksATopicWithExpiringWindows` failed before it.
