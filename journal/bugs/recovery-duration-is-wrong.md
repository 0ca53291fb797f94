# A coordinator that missed a part of a recovery reports a wrong duration

**Found by.** The developers (models), and an independent tester (a model).

**How it shows.** In the simulation, a coordinator that was cut off for 30 s reports 30.1 s for a recovery of under 10 s. One that was down for 30 s reports 0.8 s for one of over 30 s.

**Cause.** `RecoveryLog` times each phase when its own coordinator learns of it, and is not stored.

**Fix.** Such a recovery has `has_exact_times: false`, which `braid status` and the dashboard show. The coordinator knows when it was paused or lacked a majority, and
whether it ever heard the lost worker. Null times were rejected, because clients read them as a recovery that has not ended. True times would need times in task reports and
revocations, which changes the protocol.

**Test.** `RecoveryListTest.onlyTheCoordinatorThatWasCutOffHasNoExactTimes` and `recoveryAfterAnOutageOfTheCoordinatorsHasNoExactTimes`. They replace two expected
failures that demanded true times of that coordinator.
