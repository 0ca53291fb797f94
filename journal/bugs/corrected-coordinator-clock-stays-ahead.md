# Corrected coordinators kept a time that was ahead

**Found by.** An independent tester (a model).

**How it showed.** A worker and two coordinators were 600 s ahead. All coordinators restarted with right clocks. Five events with future times then expired
all windows, which counted 450 of 3,770 events (`reproductions/known/corrected-coordinator-clock-stays-ahead`).

**Cause.** [An earlier fix](one-coordinator-clock-behind.md) made a feedback loop. A coordinator adopted the confirmed time of a heartbeat, and its grant confirmed that time again.

**Fix.** A grant carries the coordinator's own wall time again, and the confirmed time separately. A worker uses the latter only for slots that it has never heard. Those are a minority.

**Test.** `CoordinatorClockTest.correctedCoordinatorsLowerTheTimeOfAWorkerThatStaysAhead`. `LeakCheck` again goes by the coordinators' current clocks.

**Cost.** `complete_through` falls again if most coordinators' clocks, or that of the only one, are set back. The nodes observe the same as after a correction, and a lag loses no data.

**Failed attempt.** Sending the confirmed time in every grant exceeded the idle traffic that `LargeClusterTest` allows. A heartbeat now says whether it is needed.

## What remains

A worker and two coordinators have been ahead together. One of the two is corrected, and the third has been down since the worker's session began. The time stays ahead.
The nodes observe exactly what they do if [a coordinator restarts with a clock that is behind](coordinator-restarts-with-clock-behind.md), so one time cannot suit both.
A separate, lower time for expiry would prevent the loss, and was not attempted. `CoordinatorClockTest` has the expected failure.
