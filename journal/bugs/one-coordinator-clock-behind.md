# One coordinator's clock set complete_through back

**Found by.** An independent tester (a model).

**How it showed.** One of three coordinators was an hour behind, another was down, and a worker restarted. `complete_through` went back by
an hour.

**Cause.** [The check of the worker's clock](wall-clock-ahead.md) had two readings, and took the lower one.

**Fix.** Only a majority of all coordinators lowers the worker's time, also while some have given no reading.

**Test.** `MajorityLeaseTest.oneClockThatIsBehindLowersNoTimeWhileAnotherCoordinatorIsDown`. The script is
`reproductions/known/one-coordinator-clock-behind`.

**Cost.** The same readings arise if the worker and one coordinator are both ahead. The worker cannot tell the two cases apart, and now
assumes that one clock is wrong rather than two. So it trusts its own clock there, as earlier releases always did.

## What remains

A worker cannot tell either whether its clock is ahead or a majority of the coordinators' clocks is behind. It takes the earlier time, which
claims no missing event. With a single coordinator, one clock is that majority. `Convergence` must therefore still allow for the
coordinators' median, though not for a minority. `MajorityLeaseTest` has an expected failure for each of the two ambiguous cases.
