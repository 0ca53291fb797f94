# A stop just after a cancellation left old group offsets

**Found by:** An independent tester (a model), in the fix for a [cancellation's offsets](cancel-leaves-old-group-offsets.md).

**How it showed:** A job with an added view was cancelled, and the nodes stopped 1 s later. The job's group had offset 1,000 of 2,000 in two partitions. Only lag tools read those.

**Cause:** The job's group was limited to what the added view's group had at that moment. If that committed later, only the next round of 10 s corrected it. A worker made no
last commit, so the stop of a cluster with running jobs left old offsets too.

**Fix:** After complete final checkpoints all views have the same offsets, so the limit no longer applies. A worker commits when the cancellation ends, and again before it
exits after a cancellation or with the cluster.

**Test:** `GroupOffsetCommitIT.exitingWorkersCommitTheFinalOffsetsOfAJobWithAnAddedView`, and `reproductions/upgrade/stop-after-cancel-leaves-old-group-offsets`.

**Cost:** Such a worker exits up to 3 s later if Kafka does not answer. It then logs a warning, and its exit code stays the same.
