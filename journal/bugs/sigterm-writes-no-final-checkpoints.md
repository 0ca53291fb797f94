# SIGTERM to every node lost published counts

**Found by** the developers (models).

**Symptom.** After SIGTERM to all nodes and the deletion of the input by retention, the sources failed. After `repair
--accept-loss`, rows counted 40 of 1,040 events.

**Cause.** A worker only drained, and a coordinator exited at once. Without a majority of the coordinators there is no lease, and
so no checkpoint.

**Fix.** The nodes without which the cluster cannot continue [stop all jobs first](../final-checkpoints.md#stopping-a-cluster). If
that fails, they log it and exit with code 1.

**Test.** `FinalCheckpointIT.sigtermToEveryNodeCoversWhatWasPublished` and `ShutdownScheduleTest`.

**Cost.** Two control messages. The last nodes take a few seconds longer to exit, and 15 s if a task makes no progress. The
restart of an only coordinator pauses the input for that time too.
