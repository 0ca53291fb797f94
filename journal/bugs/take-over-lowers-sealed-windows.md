# A copy seals windows before its take-over, and then lowers versions

**Found by:** An independent tester (a model).

**How it showed:** A cluster on a copy of the store ran beside the original, and some events were later than the retention. After
`braid repair --take-over` its sinks failed with a false loss of input, and the advised `--accept-loss` lowered 68 versions
(`reproductions/operator/take-over-lowers-sealed-windows`).

**Cause:** Each cluster sealed windows at its own checkpoints. So the copy counted late events as expired that the original had published.

**Fix:** An owner seals no window until it has passed the `ClaimBarrier` of each of its sinks. Its rows then include every event that the previous
holder can have published. Meanwhile the expiry requests no checkpoints for a seal that cannot advance.

**Test:** `ClaimScheduleTest.windowIsSealedOnlyAfterTheRequiredOffsetsOfAHeldClaim`.

**Cost:** Expiry waits for the claims too. It already waited for the rows that a claim withholds. After a take-over, a window's version in the topic can
rise by late events that the original had counted as expired.

## A store of an earlier release

A topic without an `ownerStorage` passes the barrier without a claim, because its sink needs rows to acquire one. A copy of such a
store still sealed windows. A seal now also needs the held claim.

**Test:** `ClaimScheduleTest.windowIsNotSealedWhileTheClaimOfAnEarlierReleasesTopicIsUnverified`.

**Cost:** After an upgrade of such a store with mostly new coordinators, a view expires no window until each of its sinks has had a row to write.
