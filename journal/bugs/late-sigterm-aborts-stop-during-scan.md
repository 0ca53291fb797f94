# A later SIGTERM aborts a stop that waits for a sink's scan

**Found by:** An independent tester (a model).

**How it showed:** One coordinator's stop waited for a sink that scanned its topic. Another coordinator got SIGTERM 55 s later, and both exited with 1 at once.
The topic had 11,990 of 12,000 keys, so the exit code was truthful.

**Cause:** Each coordinator has its own `sinkDeadlineNanos`, which `ShutdownTracker.recordReport` extends only from 15 s after that coordinator's shutdown began.
After their delivery timeout of 45 s, the owners answer a new request with `DELIVERY_BLOCKED` at once. The second coordinator determines `UNDELIVERED_ROWS`,
and the first adopts that outcome.

**Fix:** None, and none was tried. A coordinator would have to track the sinks' activity during a peer's shutdown, without delaying a stop whose shortfall is
known at once. There was no time to verify such a change.

**Test:** `reproductions/operator/late-sigterm-aborts-stop-during-scan` is expected to fail.
