# The rule for wall clocks

Four fixes in this area each caused a new bug. Each added a test of whether one node's own clock had stepped, which no other node and no later process could repeat.
This page states the rule of release 0.4, and [the one that replaced it](#the-confirmed-time-is-deleted). `ClockPropertyTest` checks it with seeded steps, restarts and kills on 1, 3 and 5 coordinators.

## The rule

Let W be the error of a worker's wall clock, and M the highest error that a majority of the coordinators reaches.

| Time | Error |
| --- | --- |
| Expiry limit | min(W, M), with only the readings of the last 5 s |
| Confirmed time | C, the lowest value that min(W, M) has had |
| `complete_through` | min(W, max(M, C)) |

C never rises. So once the workers or a majority of the coordinators have been right, C is at most 0, and `complete_through` is ahead only while W and M both are.

Each worker process keeps its own C as an offset from its monotonic clock (`CoordinatorClocks`). A coordinator holds the highest one that workers report (`ConfirmedClock`), and drops it after
5 s without such a report. In the minimum, M counts as at least that time, so coordinators that fall behind do not lower C. A new worker takes the lowest time of the slots' first grants.

| Case | `complete_through` |
| --- | --- |
| A worker, or any coordinators, are ahead | Right |
| A worker and a majority step or restart ahead | Ahead until either is corrected, however long that takes |
| Any coordinators step or restart behind | Right, or behind by at most C's error |
| A worker is behind | Behind until it is corrected. C falls only once every running worker has been behind for 5 s. |
| All nodes restart | C starts again at min(W, M) |

Three details each have a test in `CoordinatorClockTest`:

- An unheard slot may have any time, so a worker reports no C while that slot could change it. One clock that is behind would otherwise set C for good.
- A worker keeps C when its session is revoked.
- A new worker that has heard only restarted coordinators reports a C of its own. A coordinator that knows a lower one still sends that for 2 s, so that its first grant carries it.

## What no rule can tell apart

Adding the same amount to every wall clock changes nothing that a node can compare. The two histories of each row therefore look alike.

| One history | The other history | Braid's choice |
| --- | --- | --- |
| All nodes start with the worker ahead. | All nodes start with the majority behind. | The earlier time. The second history lags. |
| The worker is ahead. The majority steps ahead, and is corrected. | The majority starts behind, is corrected, and falls behind again. | The earlier time. The second history lags. |
| A worker and the majority start ahead, and the majority is corrected. | They start right, and the majority falls behind. | The later time. The first history stays ahead until the worker is corrected. |

`MajorityLeaseTest` and `CoordinatorClockTest` have the expected failures.

## Options

| Option | Verdict |
| --- | --- |
| No confirmed time | It closes the last row, but the only coordinator's clock then sets `complete_through` back. That was [built and undone](bugs/corrected-coordinator-clock-stays-ahead.md#what-remains). |
| Coordinators store their steps | It misses a step while the process is down, and the steps of peers. |
| Coordinators keep the lowest report | A delayed heartbeat or one frozen worker would lower C for all. |
| Only the worker keeps C | A worker's clock that runs fast would advance C. |

## Cost

C stays low after a start with clocks that were behind, or after all workers were behind or frozen, until all nodes restart together. It used to recover after an hour at most.
That shows only if most coordinators' clocks fall behind later, and the lag is then the smaller of the two errors.
An independent tester (a model) showed that one worker suffices while the only other one restarts (`reproductions/upgrade/restarted-worker-inherits-slow-clock`).
The rule stays, because a time that lags is still true, and one that is ahead is not.

## The confirmed time is deleted

The rule above chose the later time in the third pair of histories, and so gave a wrong answer in one of them: `complete_through` stayed ahead, and covered events that a row lacked.
Any rule that remembers a time has such a history, because it cannot tell a correction from a clock that falls behind. So `complete_through` now has the error
min(W, M), with recent readings only, like the expiry limit. In each pair, that is the earlier time.

| | With a confirmed time | Without |
| --- | --- | --- |
| A worker and a majority start ahead, and the majority is corrected | Ahead until the worker is corrected | Right after the next grant |
| No majority is both up and right | Right in some histories, and behind in three | Behind by that error, and still true |
| Code | `ConfirmedClock`, three fields of messages, two times in `Lease` | 80 lines in `CoordinatorClocks` |

The second row is the cost. Rows and their versions do not wait for it. `CoordinatorClockTest.correctedCoordinatorLowersTheTimeAfterAllNodesStartedAhead` was the expected failure, and passes.
`ClockPropertyTest` now asserts the exact error in place of a range. The scripts `known/coordinator-restarts-with-clock-behind` and `upgrade/restarted-worker-inherits-slow-clock`
showed further histories of the same lag, and are deleted.
