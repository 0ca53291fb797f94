# A job whose listing timed out was never deleted

**Found by:** A review of the code (by a model). It was reproduced only on the coordinators' simulated store.

**How it showed:** The job stayed `deleting`, and blocked the deletion of later jobs. Nothing was lost.

**Cause:** `JobCleaner` listed all of the job's objects in one request, which has a timeout of 30 s for all its pages.

**Fix:** After a slow listing has failed, it lists and deletes each task's objects separately, and then lists the rest.

**Test:** `JobOperationsTest.jobIsDeletedAlthoughTheListingOfAllItsObjectsTimesOut`.

**Cost:** One listing for each task, in that case only.
