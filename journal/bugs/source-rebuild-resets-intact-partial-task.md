# A source's repair reset intact partial tasks

**Found by:** An independent tester (a model).

**How it showed:** A worker with a source and two partial tasks was killed, and the source's checkpoints were corrupt. After its repair, both partial tasks failed with `state_lost`.
Their repair removed 32,064 events of another partition from hot keys.

**Cause:** 134600ce took an owner's higher stamp as evidence of events in a gap. The stamp is higher after any crash under hot traffic in any partition.

**Fix:** That commit is reverted. No release contained it.

**Test:** `reproductions/operator/source-rebuild-resets-intact-partial-task`.

**Cost:** [The bug that it fixed](source-and-partial-backups-lower-hot-key.md) is open again.
