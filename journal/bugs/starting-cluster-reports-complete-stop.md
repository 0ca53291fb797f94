# Nodes that get SIGTERM while they start exit with 143

**Fixed.** An independent tester (a model) found it, in the fix for an [unready cluster](unready-cluster-reports-complete-stop.md).

**How it showed:** All nodes crashed, started again, and got SIGTERM 0.7 s later. Each exited with 143, and deleting the input then lost 1,000 counted events.

**Cause:** 143 is also the default for SIGTERM, and a node added its shutdown hook only once it had started.

**First fix:** A coordinator exits with 1 from the launcher's first line to its `exec`, and from the first statement of `main` (`StartupExitHook`).
A starting worker has no tasks, so it keeps 143, and the coordinators report on the jobs.

**Test:** `FinalCheckpointIT.coordinatorThatGetsSigtermDuringItsStartFails`, and `reproductions/upgrade/starting-cluster-reports-complete-stop`.

**Cost:** A starting coordinator exits with 1 even if its peers remain or there are no jobs. In a checkout, its launcher finishes a running build first.

**What remained:** The JVM's own start, which took 0.10 to 0.15 s.

**Failed attempts:** With SIGTERM blocked before the `exec`, the JVM unblocks it and still ends with 143. With SIGTERM ignored, the JVM never installs a handler, so the
node cannot be stopped at all. A launcher that stays as the parent was rejected, because SIGKILL and SIGSTOP to the node's pid would miss the JVM.
A complete fix needs another exit code for a complete stop, which would break the operators' scripts and service files.

## Second fix

A complete stop exits with 0, which only the node's own shutdown hook produces. `StartupExitHook` and the launcher's trap are deleted, so a starting node exits with 143, which now confirms nothing.
The script's `--jvm-start` passes. Operators must change scripts and service files that expect 143.
