# A job from another one's state fails when it gains a view or a partition

**Found by.** An independent tester (a model).

**How it showed.** After `braid submit --from`, an update added a view. Its tasks stopped with "the task has neither a checkpoint nor a backup". So did the source of an added input partition.

**Cause.** `LoadedTask` demanded a checkpoint of every task of a job with an origin, since such a task must not start empty. Tasks that are added later have no base. No test let such a job grow.

**Fix.** The origin records the numbers of groups and partitions when the started job first grows, and only the tasks within them need a base.

**Test.** `StartFromStateTest.viewThatIsAddedAfterTheStartNeedsNoBase` and `partitionThatIsAddedAfterTheStartNeedsNoBase`.
