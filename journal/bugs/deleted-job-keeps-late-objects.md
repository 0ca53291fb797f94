# A deleted job kept objects that arrived after all coordinators had restarted

**Found by.** The developers (models).

**How it showed.** A paused worker completed a PUT after the job's deletion and a restart of every coordinator. The object stayed in the store.

**Cause.** Only the coordinators' memory had the names of deleted jobs.

**Fix.** A deletion stores an empty object under `cluster/deleted-jobs/`, which a new coordinator lists (`JobTombstones`). Deleting every prefix that the state does not name was rejected,
because a restored backup of the state would then delete the newer jobs.

**Test.** `JobOperationsTest.lateObjectIsDeletedAfterRestartsOfAllCoordinators`.

**Cost.** The store keeps up to 256 empty objects. A tombstone whose write fails is not written again.
