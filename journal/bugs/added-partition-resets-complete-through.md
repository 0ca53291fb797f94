# An added partition set `complete_through` back to the owner's start

**Found by.** An independent tester (a model). Storing `complete_through` in checkpoints caused it.

**How it showed.** A partition was added 30 s after a job's resumption, and `complete_through` briefly fell by 31 s.

**Cause.** A receiver used the time of its restored checkpoint whenever a partition had reported none, which includes a new partition.

**Fix.** Before it adds a partition, a receiver replaces that fallback with its current time.

**Test.** `MovedCompleteThroughTest.addedPartitionDoesNotLowerTheCompleteThroughOfARestoredOwner`, and
`reproductions/operator/added-partition-resets-complete-through`.
