# A coordinator with a right clock confirmed the step of its peers

**Found by.** An independent tester (a model), in a review of [an earlier fix](brief-clock-step-stays-confirmed.md).

**How it showed.** A worker was 600 s ahead, and two of three coordinators stepped forward by as much. One of them was killed, and the other corrected. 15 s later,
`complete_through` was still 600 s ahead (`reproductions/known/correct-coordinator-confirms-peer-clock-step`).

**Cause.** Each node checked only its own clock for steps. The third coordinator had none, so it adopted the stepped time, and made a majority with the dead one's last reading.

**Fix.** A worker's confirmed time never advances faster than its monotonic clock. [The rule](../wall-clocks.md) has the details and the cost.

**Test.** `CoordinatorClockTest.correctCoordinatorConfirmsNoStepOfItsPeers`, and `ClockPropertyTest`.
