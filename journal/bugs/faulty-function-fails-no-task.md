# A task that halts or hangs without a report never fails

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** A function that calls `Runtime.halt` ended all three workers in turn. One that never returns on a background thread
stopped its partition, and the job was only `degraded` after 90 s.

**Cause.** Coordinators cannot tell a crash [without a report](../tasks-that-kill-workers.md) from a lost machine. The watchdog observes
only event loops.

**State.** No fix was attempted. Counting lost workers would also fail the healthy tasks that only share them.

**Test.** `reproductions/sql/faulty-function-fails-no-task` is expected to fail, with and without `--hang`.
