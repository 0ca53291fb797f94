# A stop just after a cancellation leaves old group offsets

**Open.** An independent tester (a model) found it, in the fix for a [cancellation's offsets](cancel-leaves-old-group-offsets.md). No fix was tried.

**How it showed:** A job with an added view was cancelled, and the nodes stopped 1 s later. The job's group had offset 1,000 of 2,000 in two partitions. Only lag tools read those.

**Cause:** The job's group is limited to what the added view's group has at that moment. If that commits later, only the next round of 10 s corrects it, and a worker makes no last commit.

**Test:** `reproductions/upgrade/stop-after-cancel-leaves-old-group-offsets` is expected to fail.
