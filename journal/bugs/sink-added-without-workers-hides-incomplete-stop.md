# A stop reports success after a sink was added without workers

**Found by.** An independent tester (a model).

**How it showed.** The last worker got SIGTERM, an update added a sink, and the coordinator got SIGTERM. Both exited with 143, and the new topic was empty.

**Cause.** `ShutdownTracker` reuses the outcome of the worker's exit unless a job has been resumed since. It compares no sinks or views, and does not repeat
the check for deleted result records.

**Fix.** None has been tried. The bug is open.

**Test.** `reproductions/operator/sink-added-without-workers-hides-incomplete-stop` is expected to fail.
