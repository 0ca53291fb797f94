# Leases on their own thread

## The problem

One thread served a coordinator's sockets, granted leases, planned, encoded the state and answered queries. At 2,000 workers a job's start lapsed every lease about ten times.
Each checkpoint record started a planning round, which took that thread to 86%. While leases lapsed, the few workers that had one got up to 997 tasks each.

## Options

| Option | Result |
| --- | --- |
| Shorter steps on one thread | Not built. Every planner and query would need a bound, and keep it. |
| A lock around `Coordinator` | Not built. A grant would wait for its holder. |
| A lease thread that reads the store itself | Not built. It would need its own replica and membership. |
| `LeaseGranter` on the network thread, under a permit of the control thread | Chosen. |

R12 does not change. A coordinator always granted only within 1 s of its last check for a pause, and the permit ends at that time. The granter gets a new state before the grant log does,
so a confirmation sees every grant. A heartbeat that the granter declines goes to the control thread, which checks for a pause and asks again. All messages still reach that thread in order.

The tests of `dev.braid.core.coordinator` run the two parts apart, and `RandomFaultTest` stalls control threads among its other faults. The full simulation runs both parts on one thread.

## Figures

`bin/braid-benchmark stub-cluster --window 10s --warm-up 20s`: one coordinator, 2,000 workers and 40,109 tasks, all on 4 cores, without TLS. Each row is one run, and includes the rows above it.
**Every start saturated the cores.**

| | Lapses in the start | Longest delay of the stubs' loops | Start | Network thread's peak: start, rack loss | Rack placed |
| --- | --- | --- | --- | --- | --- |
| Before | 23,245 | 512 ms | 16.7 s | 55%, 90% | 495 ms |
| Two threads, and records wait for a tick | 14,611 | 1,765 ms | 17.8 s | 36%, 33% | 276 ms |
| 1,000 tasks every 400 ms | 10,405 | 457 ms | 29.9 s | 40%, 38% | 180 ms |
| Workers wait 300 ms before they ask for a change that a grant names | 4,418 | 508 ms | 27.0 s | Not recorded | Not run |
| 200 ms between the batches | 4,759 | 470 ms | 22.6 s | 44%, 36% | 157 ms |

The second thread costs about 0.08 cores when idle, for its wake-ups.

## What went wrong

- **The start still lapses leases in this benchmark.** In the fourth run all lapses were in the first 5 s, and began before the first placement. The coordinator logged no pause, and its
  profile shows no wait of the network thread for the granter. A thousand stubs share a loop, and a heartbeat and its grant each wait for it. That is the likely cause, but it is not proved.
- A grant can now overtake the change whose version it names, and the worker then asked for a second copy. With three coordinators, the peers' grants always could.
- After a step of 900 ms, the failure detector took the queued heartbeats as the end of an isolation, and a killed worker was noticed 5 s late. Gaps and isolation now count from a heartbeat's arrival.

## What remained

[Later work](control-budgets.md) has found the cause of the lapses, and has replaced the polls.

A status takes 0.5 to 1.3 s, because it polls all workers and describes every task. `listJobs` was 40% of the control thread's samples during a start. A step of over 1 s still ends the grants, and the longest was 702 ms.

With TLS, a poll that timed out after 500 ms aborted its handshake, and the next poll started it again, without end. `PollGate` lets such a request continue for 20 s, and skips that node meanwhile.
One run with it, three coordinators, TLS and 272 workers was exact, and had statistics for all 4,943 tasks. Its start saturated the cores and delayed the stubs' loop by 1,282 ms. 404 leases lapsed then,
and 548 tasks restarted before the rack's loss, because the [throttle took a stall for a failure](saturated-clusters.md). That shape has no earlier run to compare with, and 2,000 workers have not run with TLS.

## The lock is an argument

`LeaseGranter` and `GrantLog` first had `synchronized` methods, which `DeterminismTest` forbids in the simulated core. A lock-free version was not built: a grant must check
the state and be logged in one step, or a revocation could be confirmed between the two. So the process passes in a `CriticalSection`, as it does the clock.
