# One worker's wrong clock advanced complete_through and expired windows

**Found by.** The developers (models).

**How it showed.** With one worker 60 s ahead and its source stalled, rows claimed events that they lacked. With the only worker 10 minutes
ahead, ten future timestamps expired all current windows for good.

**Cause.** A source stamped its progress with its own wall clock, and nothing checked that clock.

**Fix.** Each grant carries the coordinator's wall time. From the heartbeat's round trip, the worker bounds each coordinator's clock
(`CoordinatorClocks`). A source uses its own time only if a majority of those clocks may have reached it, and otherwise theirs. `LeakCheck`
again produces future events while workers' clocks are ahead, unless a majority of the coordinators' clocks is ahead too.

**Test.** `WallClockTest.stalledSourceWhoseClockIsAheadLimitsCompleteThrough` and
`InputProgressScheduleTest.futureEventTimesExpireNothingEarlyWhileTheWorkersClocksAreAhead`.

**Cost.** A grant has six more bytes. If a majority of the coordinators' clocks is behind, `complete_through` and expiry lag by that error,
and the simulation's check of convergence now allows for it.

An error below the round trip of a heartbeat is not noticed. Nodes on one machine share one clock, so a cluster on a single machine has no
second one to compare with.
