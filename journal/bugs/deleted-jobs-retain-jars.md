# Nodes retain the jars of deleted jobs

**Found by:** An independent tester (a model).

**How it showed:** A coordinator with 512 MiB exited with a full heap at the 19th version of a jar of 24 MiB, although every earlier
job was deleted (`reproductions/core/deleted-jobs-retain-jars`; `--cancel` covers jobs that are only cancelled).

**Cause:** `FunctionDirectory` never dropped a class loader, and each holds its jar unpacked. The leader also keeps the plan that it
has compiled until the job is deleted, and that plan held the instances of its functions.

**Fix:** The directory refers weakly to its loaders. A worker also refers strongly to those of the running jobs, so replacing a file
still cannot affect a task that restarts there. A compiled plan holds no function until its first use.

**Test:** `FunctionDirectoryTest.jarIsUnloadedOnceItIsNeitherRetainedNorInUse` and
`UserFunctionTest.compiledPlanHoldsNoFunctionUntilItIsUsed`.

**Cost:** A submission or a resumption may read a jar again and rerun its static initializers, so it needs the file. A jar whose own
threads or thread-local values refer to its classes still stays loaded.
