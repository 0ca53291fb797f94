# All background work of a worker shared one queue

**Found by.** The developers (models), while tracing a recovering source in a rack loss.

**How it showed.** A source's piece of 398 records took 1,036 ms from its submission to its result, while 100 owners restored on the same worker.

**Cause.** The executor that attributes background work to tasks did not pass `selectJob` on, and inherited the default that ignores the job. So the threads were not shared among jobs,
as [the manual](../../docs/memory.md#shares-of-jobs) says, and the work of sources and sinks waited behind that of all stores.

**Fix.** The executor passes the job on. A source's decoding also has [a lane of its own](../recovery-convoy.md) within its job.

**Test.** `TaskAttributionTest.trackedWorkKeepsItsJobAndItsUrgency`, and `FairQueueTest` for the lanes.
