# One coordinator's clock set complete_through back

**Found by.** An independent tester (a model).

**How it showed.** One of three coordinators was an hour behind, another was down, and a worker restarted. `complete_through` went back by
an hour.

**Cause.** [The check of the worker's clock](wall-clock-ahead.md) had two readings, and took the lower one.

**First attempt.** Only a majority of all coordinators lowered the worker's time. The same readings arise if the worker and one coordinator are ahead,
so two wrong clocks then advanced `complete_through`. The clock of a cluster's only coordinator still set it back.

**Fix.** The monotonic clocks are a further witness. Each heartbeat carries a time that the worker and a majority have reached, and each coordinator
reports at least that time plus what has elapsed since (`ConfirmedClock`). The workers keep it across a coordinator's restart, and the coordinators across
a worker's. A worker therefore takes the lower of two readings again.

**Test.** `CoordinatorClockTest`. The script is `reproductions/known/one-coordinator-clock-behind`.

**Cost.** A heartbeat has six more bytes. If a worker and a majority were ahead together, correcting only the coordinators no longer corrects
`complete_through`. `LeakCheck` therefore sends no future events to a worker that is ahead once most coordinators' clocks have been set ahead.

**Later change.** That fix [lost data](corrected-coordinator-clock-stays-ahead.md). The confirmed time now counts only for unheard coordinators, and the change to `LeakCheck` is undone.

**Final fix.** Expiry has [its own time](corrected-coordinator-clock-stays-ahead.md#a-separate-time-for-expiry), so each coordinator again counts with at least its confirmed time for
`complete_through`. `coordinatorClocksThatAreSetBackLowerNoTime` and `onlyCoordinatorThatRestartsWithAClockThatIsBehindLowersNoTime` are plain assertions again.

## What remains

If all nodes start while the coordinators' clocks are an hour behind, they observe exactly what they would an hour earlier with the workers' clocks an hour ahead.
No rule over these clocks can follow the workers in the first case and the coordinators in the second. Braid takes the earlier time, which claims no missing event.
`MajorityLeaseTest` has the expected failure. A checkpoint's time would bound the fall, but not prevent it, because rows are published between checkpoints. Storing each time before its publication would make publishing wait for the store.

`Convergence` no longer excuses a step of the coordinators' clocks. It still allows for drift, for frozen monotonic clocks, and for steps of the workers' clocks, which all lower the confirmed time.
