# An update was refused as too large while no worker was active

**Found by.** The developers (models), by reading the code.

**How it showed.** While both workers were down, an update with 1.4 MB of expressions for 64 partitions got 400. With the workers, it was accepted.

**Cause.** [The size check](in-list-copies-exhaust-heap.md) took zero workers for one, and reported the result as a fault of the job file.

**Fix.** Such an update gets 503, as a new job does, so clients repeat it. One that fits on a single worker is still accepted.
Accepting the others unchecked could fill the heap of every worker that returns.

**Test.** `JobSubmitterTest` and `reproductions/upgrade/update-without-workers-is-refused`.

**Cost.** None. The cluster stores no expected worker count, so while only some workers are active, the check still counts only those.
