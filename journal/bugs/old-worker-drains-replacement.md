# SIGTERM to a replaced worker drained its replacement

**Found by** an independent tester (a model).

**Symptom.** The healthy replacement gave up all its tasks, and got none after another worker was lost.

**Cause.** The exiting process called the public route, which selects a session by the worker's id.

**Fix.** A worker's `ExitRequest` names its own session.

**Test.** `WorkerExitTest.exitOfAReplacedWorkerDoesNotDrainItsReplacement`.

**Cost.** None.
