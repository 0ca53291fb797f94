# A coordinator that restarted with the worker set complete_through back

**Found by.** An independent tester (a model).

**How it showed.** One of three coordinators was down. Another restarted an hour behind, together with the only worker. `complete_through` fell by that hour
(`reproductions/known/coordinator-restarts-with-clock-behind`).

**Cause.** The worker took the lower of its two readings. Only the first coordinator still had the confirmed time.

**Fix.** The highest confirmed time of any grant counts as the reading of each unheard slot. Without a confirmed time the lower reading still wins, because a worker and
one coordinator that are ahead give the same readings, and would expire windows early.

**Test.** `CoordinatorClockTest.coordinatorThatRestartsBehindTogetherWithTheWorkerLowersNoTime`. `MajorityLeaseTest` has its earlier test again, now with a confirmed time.

**Cost.** A heartbeat has one more byte, and a grant six more while a slot is unheard.
