# A coordinator that missed a part of a recovery reports a wrong duration

**This bug is open.**

**Found by.** The developers (models), and an independent tester (a model).

**How it shows.** In the simulation, a coordinator that was cut off for 30 s reports 30.1 s for a recovery of under 10 s. One that was down for 30 s reports 0.8 s for one of over 30 s.

**Cause.** `RecoveryLog` times each phase when its own coordinator learns of it, and is not stored.

**Fix.** None was attempted. Task reports and revocations would have to carry their times, which changes the protocol.

**Test.** The two tests of recovery times in `RecoveryListTest` are expected to fail.
