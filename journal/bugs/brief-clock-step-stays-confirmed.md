# A brief forward step of a coordinator's clock kept `complete_through` ahead

**Found by.** An independent tester (a model), in a review of [an earlier fix](corrected-coordinator-clock-stays-ahead.md), which caused it.

**How it showed.** A worker was 600 s ahead from its start. The only coordinator stepped 600 s forward for 4 s. 30 s after its correction, `complete_through` was still 600 s ahead
(`reproductions/known/brief-clock-step-stays-confirmed`).

**Cause.** `ConfirmedClock` refused a leading time only while the sum of its clock's steps was positive. The first heartbeat after the correction still carried the stepped time.
The coordinator adopted it, and its grants made the worker confirm it again.

**Fix.** Until its clock has had no step for an hour, a coordinator whose clock was advanced adopts no time that is ahead of its own wall clock.

**Test.** `CoordinatorClockTest.briefStepOfTheCoordinatorsDoesNotConfirmAWorkerThatStartedAhead`.

**Cost.** If such a coordinator's clock is then set far back, it keeps the confirmed time that it has, but learns no later one in that hour.

**Later change.** [One rule](../wall-clocks.md) has replaced `WallClockSteps` and its period of an hour.
