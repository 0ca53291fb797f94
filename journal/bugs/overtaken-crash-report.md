# An overtaken crash report let a task end a third worker

**Found by.** `CrashingTaskIT`, in one run.

**How it showed.** A function that leaks memory ended all three workers within 5 s.

**Cause.** The first worker's heap was so full that it could report only after the second had reported and had been revoked. The task then
had one crash, so it got a third worker. A report for an earlier epoch would also have been discarded.

**Fix.** A task that crashes within 15 s of losing a worker waits for that worker's report, and that report counts.

**What remains.** If neither report arrives before the second revocation, both look like lost machines. A wait after any two losses (undone in abab4713)
delayed healthy tasks. `CrashingTaskTest.taskDoesNotReachAThirdWorkerBeforeTwoLateReports` is expected to fail.

**Test.** `CrashingTaskTest.taskDoesNotReachAThirdWorkerIfTheSecondReportOvertakesTheFirst`.

**Cost.** A task that ends a worker just after an ordinary loss recovers up to 15 s later.

## A failed attempt for two late reports

A task of a job with functions waited up to 15 s for reports after it had lost two workers within 15 s. That kept it off a third worker. But failover seed 1000000056 has a crash
and then a pause, after which a healthy partial task waited too, and its keys exceeded their delay bound. Until a report arrives, the coordinators observe the same in both cases, so the change was undone.
