# One job's failed or held task blocked the moves of all jobs

**Found by** an independent tester (a model).

**Symptom.** A healthy job's tasks stayed on a drained worker, and a new worker got none of them.

**Cause.** Moves ran in one batch for the whole cluster, and rebalancing required every task of every job to run.

**Fix.** Each move advances by itself, and waits only for the tasks that it depends on (`MoveTracker`, `TaskDependencies`). That
came with [placement by load](../load-placement.md).

**Test.** `WorkerExitTest.failedJobBlocksNeitherTheDrainNorTheRebalancingOfAnother`.

**Cost.** None.
