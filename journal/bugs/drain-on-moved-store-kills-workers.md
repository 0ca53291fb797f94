# A drain on a moved store ended the other workers

**Found by** an independent tester (a model).

**Symptom.** Before `repair --take-over`, each worker that was to get a failed sink exited.

**Cause.** Opening the result writer threw in the constructor of `TaskPreloader`, which nothing guarded.

**Fix.** [The guard of the preload](move-warm-up-kills-workers.md) covers its start too.

**Test.** `TaskPreloaderTest.failureEndsOnlyThePreloadAndTheTaskMayMove`.

**Cost.** None.
