# A repair took the result topic of another job

**Found by:** An independent tester (a model).

**How it showed:** A job's result topic was deleted, and a new job was submitted with that name. After `braid repair` of the first
job both wrote the topic, and a third of its rows lowered a version.

**Cause:** Only submissions and updates compared their result topics with those of the other jobs.

**Fix:** A repair that replaces a result topic makes the same check, in the write of the cluster state that stores it.

**Test:** `RepairOperationTest`.

**Cost:** None.
