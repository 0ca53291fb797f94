# Consecutive recoveries paused bulk downloads without limit

**Found by.** Two independent readings of the code. It was confirmed in a unit test, and not on real processes.

**How it showed.** With a new task epoch every 300 ms, each replacing the last, a worker's bulk downloads were paused for all of 30 s.

**Cause.** `RecoveryPause` started a new pause of 3 s whenever its set of recovering epochs had been empty. Its limit of half of the time covered only epochs that stayed in the set.

**Fix.** Pauses take their time from a budget of at most 3 s, which grows with the time without a pause. A recovery that closely follows a long one therefore gets a shorter pause.

**Test.** `RecoveryPauseTest.consecutiveRecoveriesPauseForHalfOfTheTime`.
