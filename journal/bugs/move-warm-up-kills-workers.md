# An error in a move's warm-up ended every target worker

**Found by** an independent tester (a model).

**Symptom.** A function overflowed its stack on a record from before the job's start, or its jar was missing. Each target of the
source's move exited.

**Cause.** `TaskPreloader` ran outside the guard of `TaskRunner`, and the warm-up evaluated records that the job never has to
read.

**Fix.** A preload that throws is skipped, and the task moves without it. The warm-up starts no earlier than the job.

**Test.** `TaskPreloaderTest.failureEndsOnlyThePreloadAndTheTaskMayMove`.

**Cost.** None.
