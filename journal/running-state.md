# When a task counts as running

## The problem

After a power loss of all nodes, every task reported `running` while events were still up to 3.7 s late
([real-machines.md](real-machines.md)). The local check showed the same after `kill-all`, with 2.25 s. `running` meant
that a task had reached the heads that it asked for once (R7). On a cold worker those are seconds old when it reaches
them. Operators and the black-box check both read `running` as the end of an outage.

## Options

None of the rejected ones was built.

| Option | Verdict |
| --- | --- |
| Ask for heads again, and publish only after a short round | It holds back publication, and during a backlog a key would stay unreadable until the backlog ends. |
| `running` while `complete_through` is under 1 s old | It depends on the sources' wall clocks: one that is an hour behind would keep all tasks from running. One failed source would also change the state of every task, which is 40,000 reports. |
| Each task compares itself with its senders only | An owner is level with a source that is itself seconds behind, and then falls behind when that source catches up. |
| A flag that travels along the edges, and is set once | Chosen. |

A source sets the flag when it reaches an end offset that it asked for at most 750 ms ago, on its monotonic clock. Its
frames then carry it. A receiver of deltas sets its own when it has reached the head of a flagged frame from every source.
On a row edge the flag is on a frame that follows the confirmed snapshot and leaves no row waiting. An idle owner sends a
sink nothing, so a sink's status asks for notices until it has seen the flag. Only the source's rule has a time in it.

Between the barrier and the flag a task has the internal state `LAGGING`, which the API shows as `catching_up`. Planned
moves treat it as steady, or workers could not be added to work off a backlog. A first epoch has the flag from its start:
clients poll a new job until it is `running`, and must not wait for hours of history.

## Result

`bin/braid-blackbox run --seed 10 --faults kill-all --duration 100s`, on 8 cores of a machine with a load average of 35 to
47, killed all nodes 8 times and passed P1 to P5. Outside the windows `complete_through` was at most 957 ms old, and the
worst event took 618 ms. That is one run, and the old code was not run with these options. `RunningStateTest` has the
schedules.

The flag does not cover frames that are in flight, which credit bounds at 2 MiB a task. A task that falls behind later
stays `running`.
