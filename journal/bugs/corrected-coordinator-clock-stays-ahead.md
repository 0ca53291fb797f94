# Corrected coordinators kept a time that was ahead

**Found by.** An independent tester (a model).

**How it showed.** A worker and two coordinators were 600 s ahead. All coordinators restarted with right clocks. Five events with future times then expired
all windows, which counted 450 of 3,770 events (`reproductions/known/corrected-coordinator-clock-stays-ahead`).

**Cause.** [An earlier fix](one-coordinator-clock-behind.md) made a feedback loop. A coordinator adopted the confirmed time of a heartbeat, and its grant confirmed that time again.

**Fix.** A grant carries the coordinator's own wall time again, and the confirmed time separately. A worker uses the latter only for slots that it has never heard. Those are a minority.

**Test.** `CoordinatorClockTest.correctedCoordinatorsLowerTheTimeOfAWorkerThatStaysAhead`. `LeakCheck` again goes by the coordinators' current clocks.

**Cost.** `complete_through` falls again if most coordinators' clocks, or that of the only one, are set back. The nodes observe the same as after a correction, and a lag loses no data.

**Failed attempt.** Sending the confirmed time in every grant exceeded the idle traffic that `LargeClusterTest` allows. A heartbeat now says whether it is needed.

## A separate time for expiry

A worker and one coordinator could still expire windows early, if the third had been down since the worker joined. A dead coordinator's last reading also counted without limit.

Event times are now limited by `Lease.getExpiryLimitMillis`, which uses only wall clocks that were read in the last 5 s, and no confirmed time. `complete_through` uses the confirmed time.
A forward step of a running node's clock does not enter the confirmed time for an hour (`WallClockSteps`), so correcting the coordinators undoes such a step.

`workerAndOneCoordinatorThatStartedAheadPermitNoEarlyExpiry`, `lastReadingOfADeadCoordinatorPermitsNoEarlyExpiry` and `correctedCoordinatorLowersTheTimeWhileAnotherIsDown` test that.

## What remains

If a worker and most coordinators started ahead together, `complete_through` stays ahead until that worker is corrected. The script shows 600 s, and loses no event.
The nodes observe exactly what they do if all clocks were right and the coordinators' are then set back, so no rule can lower the time in one case and keep it in the other.
Braid keeps it, as da05373 did. The first fix above lowered it, but made `complete_through` lag with right clocks on all workers, which da05373 did not.
`CoordinatorClockTest` has the expected failure.

A second reader (a model) considered another worker as a witness. That moves the ambiguity without removing it: one worker that is ahead of right coordinators and a right worker
looks like one right worker that is ahead of all the others.

Expiry now lags while one of three coordinators is down and another is behind, because the silent one's last reading no longer counts. That loses no data, and has an expected failure too.

**Later change.** [One rule](../wall-clocks.md) has replaced `WallClockSteps` and its period of an hour.
