# After SIGTERM to all workers, most waited for 5 minutes

**Found by** an independent tester (a model).

**Symptom.** One of three workers exited after 1 s, and the others at their drain timeout.

**Cause.** A drain checked for another worker only when it began.

**Fix.** Every exiting worker counts as draining, the last one too. Once none takes tasks, they write final checkpoints together
and exit. `braid drain` fails as soon as no other worker is left.

**Test.** `ShutdownScheduleTest.workersThatExitTogetherSaveTheirTasks`.

**Cost.** None.
