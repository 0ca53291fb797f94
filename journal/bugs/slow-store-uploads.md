# Uploads to a slow store timed each other out

**Found by.** An independent tester (a model).

**How it showed.** At 4 MB/s, a checkpoint of 100 MB was never stored: 432 MB were sent for 18 MB.

**Cause.** Up to 32 uploads shared the link, so each exceeded its timeout and was repeated whole.

**Fix.** A failed write of 256 KiB or more is repeated on threads of its own, of which there is one at first. Each failure halves their
number, and each upload that takes under 3 s adds one. The first attempt at this fix [delayed other jobs](hung-uploads-block-other-jobs.md).

**Test.** `ObjectStorePoolTest.uploadsThatFailTogetherAreRepeatedInTurn`, and `reproductions/core/slow-store-uploads`.

**Cost.** After an outage, large uploads need five round trips to regain their concurrency.
