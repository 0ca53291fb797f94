# A failed task made SIGTERM wait for 5 minutes

**Found by** the developers (models).

**Symptom.** A worker with a task that depended on a failed source or partial task exited only at its drain timeout, and then
without a checkpoint.

**Cause.** A handover waited until the next epoch could publish, although an exiting worker's task ends anyway. A failed task also
waited for its preload, which the same fault could prevent.

**Fix.** An exiting worker's tasks do not wait for held or failed ones, and a failed task needs no preload. `braid drain` still
waits, because the running task serves reads that its successor could not.

**Test.** `WorkerExitTest.failedSourceDoesNotDelayTheExitOfAnotherWorker` and `failedTasksLeaveWithoutAPreload`.

**Cost.** Those keys become unavailable at the handover, and not 5 minutes later.
