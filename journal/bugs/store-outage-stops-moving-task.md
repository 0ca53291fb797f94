# A store outage that begins during a handover leaves that task stopped

**Found by** an independent tester (a model).

**Symptom.** The store stopped answering between a move's second and third write. A sink stayed stopped for the whole outage, and
its keys got no rows. Nothing was lost.

**Cause.** The next epoch needs a write of the cluster state, and nothing resumes the stopped epoch.

**Fix.** None, and no code was tried. The stopped epoch cannot resume, because its report has fenced it (R6), and the write that
starts its successor may have succeeded without a reply. Storing the next epoch before the stop only moves the interval: after the
fence, a successor must ask the store whether its checkpoint is the newest. It could help sinks, which have no checkpoint, but
needs a second kind of fence. Closing the interval for all tasks needs a transfer between workers that does not involve the store.

**Test.** `PlannedMoveTest.tasksKeepRunningIfTheStoreFailsDuringTheirHandover`, which is expected to fail.

**Cost.** None.
