# A delayed cancellation stopped or deleted a later job

**Found by:** A review of the code (by a model), and then reproduced on real processes. An independent tester (a model) found the case of a resumed job
(`reproductions/upgrade/pending-cancel-stops-resumed-job`).

**How it showed:** A `DELETE` with `delete_state` and without `instance` timed out at a paused coordinator. The operator repeated it at another one, and
submitted a new job under that name. The first coordinator woke and deleted the new job (`reproductions/known/abandoned-cancellation`). A delayed or
repeated cancellation could likewise stop a resumed job, even with `instance`.

**Cause:** The request waited in the paused process's socket. A resumption keeps the instance, so nothing told two runs of one job apart.

**Fix:** The cluster state counts each job's resumptions. `braid cancel` sends that count, and a waiting cancellation ends if it changes. For clients that
name neither, a coordinator refuses a cancellation that arrives up to 5 s after a pause if the job was submitted or resumed since that pause began.
A submission whose write got no reply had the reverse fault, and no longer resumes or creates a job again that was cancelled or deleted meanwhile.

**Test:** `JobOperationsTest.requestThatWaitedInAPausedCoordinatorSparesALaterJob`, `submissionWhoseWriteHadNoReplyDoesNotUndoALaterCancellation`
and `repeatedCancellationSparesTheResumedJob`, and
`BraidClientTest.cancellationIsRepeatedOnlyForTheSameResumeCount`.

**Cost:** One byte for each job in the cluster state. A valid cancellation of such a job gets 503 from that coordinator for those 5 s.

A request without `instance` that a proxy, a forwarding worker or the network delays cannot be told from a new one.
