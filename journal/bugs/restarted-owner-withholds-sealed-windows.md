# A restarted owner withholds its sealed windows

**Found by.** The simulation.

**How it shows.** After an owner's restart, an expiring window was unavailable for 1.35 s, against a limit of 1 s. In seed 2000000007, two workers
with partial tasks and then the store fail just after such a restart, and a window stays unavailable for over 2 s, although its owner is `running`.

**Cause.** The new epoch cannot know whether its predecessor has answered that a sealed window has expired. So it withholds that window until it
has expired it too, which needs its partial tasks' checkpoints and a [record](../checkpoint-records.md). Another owner's record had just
started the interval of 500 ms between such writes.

**Fix.** That interval is suspended for 2 s after any restart. The interval that grows with the number of tasks stays.

**Failed attempt.** Ending only the current interval at a restart did not help, because the other owner's record came later.

**What remains.** The wait for the store, which now takes the owner's [backup](../rebuilding-expiry.md#the-horizon-moves-into-the-tasks-own-backup) in place of both, since serving the window could return an expired one. It is a
[stated exception](../../docs/promises.md#exceptions), which `IsolationChecker` does not excuse once the owner is `running`. That seed passes with the fix, but
another can show the wait again.

**Test.** `ExpiryScheduleTest.expiringWindowIsAvailableWithinASecondOfItsOwnersRestart`.

**Cost.** More writes of the cluster state in those 2 s.
