# Exiting coordinators counted on each other

**Found by:** A review of the fix for an [unready cluster](unready-cluster-reports-complete-stop.md) (by a model), as a lead.

**How it showed:** In a test with three coordinators, two began to exit before they were ready. The third then exited without stopping the jobs, and without an outcome.
With separate processes, those two would have to become ready during their short exit, which was not reproduced.

**Cause:** A coordinator that had never been ready did not announce its exit, so its later statuses counted toward the remaining majority.

**Fix:** Every coordinator announces its exit before it probes its peers.

**Test:** `NodeStartTest.coordinatorDoesNotCountOnPeersThatBeganToExitBeforeTheyWereReady`.

**Cost:** None.
