# `braid cancel` exceeded its timeout

**Found by.** An independent tester (a model).

**How it showed.** With Kafka paused, `--timeout 25s` took 91 s with three URLs.

**Cause.** The command checked its deadline only between calls, and one call waited 30 s at each node in turn.

**Fix.** The transport takes the command's deadline, and limits each attempt by it.

**Test.** `BraidClientTest.cancellationGoesToNoFurtherNodeAfterItsDeadline`, and `reproductions/upgrade/cancel-exceeds-timeout`.

**Cost.** A cancellation that takes longer than a `--timeout` of under 30 s now exits with 1, and continues in the cluster.
