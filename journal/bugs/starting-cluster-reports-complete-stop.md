# Nodes that get SIGTERM while they start exit with 143

**Open.** An independent tester (a model) found it, in the fix for an [unready cluster](unready-cluster-reports-complete-stop.md).

**How it showed:** All nodes crashed, started again, and got SIGTERM 0.7 s later. Each exited with 143, and deleting the input then lost 1,000 counted events.

**Cause:** 143 is also the JVM's default for SIGTERM, and a node adds its shutdown hook only once it has started. An earlier hook cannot cover the JVM's own start.
A complete fix needs another exit code for a complete stop, which would break the operators' scripts and service files. No fix was tried.

**Test:** `reproductions/upgrade/starting-cluster-reports-complete-stop` is expected to fail.
