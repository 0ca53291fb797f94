# One stored state, and fences that go through it

## The problem

A killed worker's keys must be fresh again within 1.5 s, and a silent one's within 3 s, with about
0.4 s left for restore and replay. The same design must hold 40,000 tasks on 2,000 workers, and no
coordinator may matter more than another. The options below were reasoned through, and only the chosen
ones were built and measured.

## Decisions

**The fence is a second write.** Coordinators could send their confirmations to the successors, which
would count a majority themselves. That saves one write, but gives a worker two sources of truth, and the
session still has to leave the state later. With the write, an epoch is fenced exactly when the state
lists no unfenced session for it. It costs one store latency.

**An epoch gets a successor only after its end was reported, or its session was revoked.** So a task's
predecessors are just a list of revoked sessions. A restart on another loop of the same worker, and a
resume after a cancel, need no rule of their own. A planned move can be a requested stop, followed by a
new epoch elsewhere.

**Session ids come from the state.** With an id that the worker chose, a delayed join request could
add a fenced session again, and a paused worker would get grants for its old tasks.

**No leader.** Every coordinator hears every heartbeat and report, and plans the same work. If all wrote,
two of three writes would be wasted. With an elected writer, its loss would cost an election. Instead
the lowest reachable slot writes at once, and the others only when work stays undone for 300 ms times
their rank.

**Lease 900 ms, heartbeat 150 ms, suspicion 1.8 s.** A lease of 1 s, a write and 0.4 s of replay leave no
slack in 1.5 s. At 900 ms a worker can stall for 700 ms without a gap in publishing, and for 1.65 s without
losing its tasks.

**One object, rewritten whole.** A snapshot with a log of changes would make each write proportional to
the change, but needs compaction and garbage collection of the cluster's most important object. Workers
get only the changes either way. The figures below show what the simple form costs.

## Figures

Real processes on one machine (3 coordinators, 3 workers, a directory as the store, 88 idle tasks, load
average about 45 on 32 cores). Times are from the worker's last heartbeat, as `GET /v1/jobs/{job}` lists
them.

| Fault | Placed | Fenced | Running |
| --- | --- | --- | --- |
| `kill -9`, three workers in turn | 133, 135, 213 ms | 912, 908, 917 ms | 936, 989, 1,018 ms |
| SIGSTOP, once | 1,857 ms | 1,869 ms | 2,256 ms |

After all six nodes were killed and started on empty disks, the tasks came back as 30, 29 and 29.

`LargeClusterTest` with 2,000 workers and 39,596 tasks, in simulated time with 30 ms of store latency.
CPU is the thread time of a coordinator's calls, from a temporary timer in the test's process. It
includes the simulated sends and no real network. These are single runs on a busy machine.

| | Writer's CPU | Its longest call | Other figures |
| --- | --- | --- | --- |
| Idle | 2.8% of a core | 0.5 ms | A worker receives 1.1 KB/s. The stored object has 607 KB. |
| Job start | 0.66 s | 78 ms | Every task is placed after 580 ms. |
| One worker lost | 47 to 63 ms above idle | 20 to 36 ms | 2 writes |
| A rack lost, 314 tasks | 240 ms above idle | 54 ms | 7 writes. Each worker receives 5 KB. |

A worker's cost follows the tasks lost. The writer's does not: it scans and encodes all tasks for each
write, and its grants wait for that long. The other coordinators still form a majority meanwhile. If
failures come faster than several a second, the log of changes is the next step.

## What the tests found

- A paused majority revoked a slow worker when it woke. Heartbeats that had been queued in the pause
  counted as fresh, which ended that worker's 5 s to reconnect. Heartbeats in the first 300 ms after a
  pause no longer count for that.
- With broken links from two workers to a third, one of the two was moved. The first link to become 3 s
  old decided alone, as a tie between its ends. The first guess, that the test outlasted the back-off, was
  wrong. Younger links now count as well.
- Placement that waits whenever no worker has tasks would delay recovery by 5 s in a cluster of two,
  where the survivor has just rejoined empty. This was seen before the first run. A worker that was alive
  together with the lost one counts as a survivor.
