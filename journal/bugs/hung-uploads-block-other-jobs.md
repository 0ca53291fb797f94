# One job's hung uploads stopped the checkpoints of other jobs

**Found by.** An independent tester (a model), in the first fix of slow uploads.

**How it showed.** While the PUTs of one job hung, a healthy job's final checkpoint took 30 s or more.

**Cause.** All large writes shared the threads whose number each failure halved, and the hung writes then occupied the last one.

**Fix.** Only the repetitions of failed writes use those threads. A first attempt never waits behind them.

**Test.** `ObjectStorePoolTest.uploadsThatFailTogetherAreRepeatedInTurn`, and `reproductions/core/hung-uploads-block-other-jobs`.

**Cost.** A healthy job's large write that fails once still waits behind hung ones. On a slow store, each large write can time out once.
