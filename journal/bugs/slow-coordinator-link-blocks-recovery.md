# A slow link between coordinators prevented fencing

**Found by.** An independent tester (a model).

**How it showed.** With a round trip of 3.2 s between the two running coordinators, a paused worker's tasks stayed `restoring`
(`reproductions/known/slow-coordinator-link-blocks-recovery`).

**Cause.** A status counts only if the stamp that it echoes is under 3 s old. Late statuses still arrived regularly, so none was relayed through the workers.

**Fix.** A coordinator also relays while a peer's last direct status echoes an expired stamp. The rule for validity, and so the model, is unchanged.

**Test.** `CoordinatorLinkTest.lostWorkerIsFencedWhileTheLinkOfTheTwoSurvivingCoordinatorsIsSlow`.

**Cost.** Two workers relay each status during that time.

**First attempt.** It also relayed at every start, before a peer had echoed any stamp. That changed the simulation's random numbers, and seed 1000000061 failed for another reason:
a worker that needed 15 ms for each action kept its sink for over 15 s, and a result came about 50 ms after its deadline. The seed passes without those messages, but that delay is not fixed.
