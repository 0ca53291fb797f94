# `--delete-state` left objects in the store

**Found by** an independent tester (a model).

**Symptom.** After a deletion during a checkpoint, 4 of 5 jobs still had runs in the store.

**Cause.** The deletion ended at the first empty listing, but a fence does not stop the PUTs that a worker has queued.

**Fix.** The coordinators remember the last 256 deleted jobs, and list their prefixes again at doubling intervals, and after every
join. That list is not stored, so an object
stays if all coordinators restart before its PUT. Deleting every prefix that the state
does not name was rejected, because an older backup of the state would then destroy live jobs.

**Test.** `JobOperationsTest.objectsThatArriveAfterTheDeletionAreDeletedToo`.

**Cost.** Twelve LIST requests for each deleted job and coordinator, and again after a worker joins.
