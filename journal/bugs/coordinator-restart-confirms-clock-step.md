# A coordinator that restarted during a step of its clock confirmed the step

**Found by.** An independent tester (a model), in a review of [an earlier fix](brief-clock-step-stays-confirmed.md).

**How it showed.** A worker was 600 s ahead. The only coordinator's clock stepped forward by as much, and the coordinator restarted. 15 s after its correction,
`complete_through` was still 600 s ahead (`reproductions/known/coordinator-restart-confirms-clock-step`).

**Cause.** Only the coordinator's process knew of the step. Its successor adopted the stepped time from the worker's heartbeats.

**Fix.** A worker's confirmed time never advances faster than its monotonic clock. [The rule](../wall-clocks.md) has the details and the cost.

**Test.** `CoordinatorClockTest.coordinatorThatRestartsDuringItsStepConfirmsNoTime`. Without the fix, 152 of 300 seeds of `ClockPropertyTest` failed.
