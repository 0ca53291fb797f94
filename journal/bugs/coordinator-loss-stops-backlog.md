# The loss of one coordinator stopped a source with a backlog

**Found by:** An independent tester (a model), as a regression of the [checkpoint records](../checkpoint-records.md).

**How it showed:** A coordinator [went silent during a write](coordinator-lost-during-write.md). A partition with a backlog published nothing for 23 s,
although no task had failed.

**Cause:** Only the cluster state could release an emit limit, and MinIO had locked that object.

**Fix:** Once a release is 3 s overdue, the source stores a flag for each limit that it reaches, and then passes it. A successor reads the flag of its
inherited limit after its fence, and distrusts the limit if the flag exists. Flags lie beside the task's prefix, so neither a deletion of its
checkpoints nor a backup of them removes one. Passing the limit after a timeout alone would have let [versions fall](deleted-checkpoint-lowers-versions.md) again.

The tester also suspected that a shrinking stride could store a limit below the released one, so that a successor would read the whole backlog before
it had a head. A unit test confirmed that. A new limit now exceeds every releasable one.

**Test:** `EmitLimitScheduleTest.sourceReadsItsBacklogWhileTheClusterStateCannotBeWritten`, `EmitLimitTest.limitStaysAboveTheReleasedOneAfterTheStrideHasShrunk`
and `reproductions/faults/coordinator-loss-stops-backlog`. `BackupScheduleTest.versionsDoNotFallAfterADeletionThatPrecedesTheReleaseOfTheEmitLimit` covers
the successor.

**Cost:** The source still waits for up to 3 s, and then for one PUT at each limit. A restart with an inherited limit takes one more GET. Flags have
one byte, and stay until the job is deleted.

**Later change:** The flags [broke P4, and were replaced](recovery-reads-outside-storage-prefix.md) by the deletion of the checkpoints that hold the limit.
