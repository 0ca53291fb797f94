# A shutdown just after an update left the added sink without rows

**Who found it.** An independent tester (a model), in two of four random sequences of operations.

**How it showed.** All nodes got SIGTERM just after an update had added a sink. The shutdown waited for 15 s, and every node exited with 1. The
rows arrived after the next start.

**Cause.** An owner restarts to feed an added sink. `AddedSinkPlanner` left the owners of draining workers to the drain, but in a shutdown no worker can take them.

**Fix.** If no worker can get tasks, those owners restart in place.

**Test.** `AddedSinkShutdownTest` fails without the fix. The script `operator/shutdown-skips-added-sink` depends on a race, and passed on idle cores without the fix.

**Cost.** Such a shutdown also waits for the fill.
