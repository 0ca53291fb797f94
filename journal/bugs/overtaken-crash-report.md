# An overtaken crash report let a task end a third worker

**Found by.** `CrashingTaskIT`, in one run.

**How it showed.** A function that leaks memory ended all three workers within 5 s.

**Cause.** The first worker's heap was so full that it could report only after the second had reported and had been revoked. The task then
had one crash, so it got a third worker. A report for an earlier epoch would also have been discarded.

**Fix.** A task that crashes within 15 s of losing a worker waits for that worker's report, and that report counts.

**What remains.** A report that is over 15 s late, or two late reports in a job without functions, can still cost a third worker.

**Test.** `CrashingTaskTest.taskDoesNotReachAThirdWorkerIfTheSecondReportOvertakesTheFirst`.

**Cost.** A task that ends a worker just after an ordinary loss recovers up to 15 s later.

## Two late reports

A task of a job with functions that loses two workers within 15 s now waits up to 15 s for their reports (`RepeatedLossTracker`). It fails only if they arrive.
`taskWithAFunctionDoesNotReachAThirdWorkerBeforeTwoLateReports` tests it. The cost is that wait after two ordinary losses within 15 s. Jobs without functions do not wait,
because two quick losses are far more likely to be faults of machines there.
