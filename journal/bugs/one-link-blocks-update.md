# A coordinator that misses one worker cannot confirm an added sink

**Found by:** An independent tester (a model), who reviewed the fix for [one cut link](one-link-blocks-moves.md). The bug is older than that fix.

**How it showed:** The link between a coordinator and an owner's worker was cut. An update that added a sink to a view with a
retention got 503 from that coordinator after 31 s, and 200 from another after 1 s. The first one stayed ready, and called the
running job `recovering`.

**Cause:** `UpdateOperation.areAddedSinksKnown` and the job's status use only the task reports that this coordinator has received.

**Fix:** A coordinator's status names the sessions that it has not heard for 5 s, each with the number of its last report. A peer that hears them
answers with the missing reports (`ReportRelay`). Confirming the update without the owner's report would have broken R13.

**Test:** `CoordinatorLinkTest.coordinatorGetsTheReportsOfAWorkerThatItMisses`, and `reproductions/known/one-link-blocks-update`.

**Cost:** One more message for each status during such a cut. For its first 5 s, that coordinator still calls the job `recovering`.
