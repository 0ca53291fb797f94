# The gap of a rebuilt owner closed before that owner's checkpoints

**Found by.** The developers (models), by reading the code.

**How it showed.** Only in the simulation. An owner was rebuilt with an accepted loss, but got the deleted records from its source's output buffer, and published them.
Both tasks restarted before the owner's first checkpoint, so it now skipped those records. The sink failed on a loss that had already been accepted.

**Cause.** `PassedGaps` did not count an owner's own `state_lost` gap. The sink therefore closed it at the first snapshot, against R10.

**Fix.** The owner records that its checkpoints have passed that gap too, and the sink waits for the record. The check of restored backups is unchanged.

**Test.** `RebuiltOwnerGapTest`, which was deleted when repairs stopped lowering rows. The case has not been shown on real processes.

**Cost.** A rebuilt owner takes its first two checkpoints sooner, and the gap stays open until then.
