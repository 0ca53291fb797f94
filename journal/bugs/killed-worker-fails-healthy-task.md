# Killed or paused workers failed a healthy source

**Found by.** An independent test that killed and paused workers of 256 MiB under transactional input.

**How it showed.** Sources stayed `failed` with "one call was filling the heap (OutOfMemoryError)". No worker had that error, and none ended by itself.

**Cause.** There were three.

1. A source's step [nearly filled the heap](mixed-compression-fills-heap.md), so its worker sent an early crash report.
2. That report stayed valid for 15 s after the call had returned. Any loss of the worker in that time counted as the task's crash.
3. Coordinators counted reports, so two reported tasks of one lost worker reached the limit of two crashes.

**Fix.** The step no longer allocates that much. A worker withdraws an early report 1 to 2 s after the call has returned, and logs that, unless its process is ending. One session counts once for a job.
The withdrawal is a `CrashReport` with an empty cause, so no encoding has changed. A coordinator of an earlier release takes it for a repetition of the report.

Reporting only after a full collection was rejected without a trial: such a collection can outlast the lease, and the early report exists to precede it.

**What remains.** A report still counts if the worker is lost during such a call, or before the withdrawal arrives. That takes a call that has allocated half of the heap, on a heap that is three quarters full.

**Test.** `CrashingTaskTest.withdrawnReportsDoNotCountWhenTheirWorkersAreKilled` and `reportsOfSeveralTasksCountAsOneLostWorker`, and
`TaskAttributionTest.reportOfARunawayCallIsWithdrawnAfterItReturnsUnlessTheProcessIsEnding`.
