# Simulating partial failures

## The problem

On 30 real machines, a cut between workers delayed keys for its whole length, and starved workers were revoked. The simulation had passed
100,000 seeds on that code, for three reasons. It checked delays only off the failed paths and only for a single fault, and otherwise
healed the cluster before it asked for progress. Its steps took no time. And its network lost single messages, which TCP never does.

## The faults

| Option for the network | Verdict |
| --- | --- |
| Drop messages, as before | Kept for exactness, since it is the harsher one. A prober would see 2% of its probes fail, where a real one sees them all late. |
| TCP with congestion windows and bytes | The runs have too few bytes to fill a window. |
| Retransmission with back-off, ordered delivery, and a stop without acknowledgements | Chosen. It gives head-of-line blocking, and links that return one by one after a cut has healed. |

A starved thread pays a CPU time for each message and step, multiplied by the number of runnable threads on its core. Messages that arrive
meanwhile queue, so work that overload causes makes the overload worse. A heartbeat costs a fiftieth of that. With equal costs, every
starved worker would simply be a silent one. The model has no cost for each byte, and no bandwidth.

## The bounds

The checkers know the faults and the targets, and nothing of how the coordinators detect or place. The first option, one fixed limit for
the whole run, fails for two faults in a row, or is too loose for one. So each fault permits a delay until some time, and an event's
deadline follows the chain of faults that begin before it (`DelayBounds`).

Whether a key was split is known only after a read of it. A delay that only a held partial task can excuse is therefore kept until the end
of the run, and is a violation if the key was never split.

A revocation may follow its fault's end by 1.5 s, because no node can know of the healing before TCP's next retransmission.

## Results

Before the changes to detection and recovery, 33 of 200 failover seeds failed. Uniformly drawn faults met a recovery whose sender is down
in none of 600 seeds, so three seeds in ten now begin by holding a source or a partial task. With that, 173 of 1,500 failed on
freshness before markers and replay tasks.

With all of those changes, 35 of 10,000 failed. A replay of 41 such seeds after two more fixes left 36:

| Seeds | Faults | Finding |
| --- | --- | --- |
| 22 | A cut that flaps, with outages of 0.2 to 1.6 s | A key was late. No single outage reaches the timeout, and retransmissions keep falling into the next one. |
| 4 | A flapping cut of a group, or two cuts at once | A healthy worker was revoked. Links that return one by one probably showed it as the end with the most silent links. |
| 8 | One starved or lossy worker | A key was late after 15 s. In the one that was traced, the worker's lag was below the threshold for a relief. |
| 2 | A starved cluster and other faults | A key was late after the starvation. |

Adding up the silences of a flapping link would probably resolve the first row. It would also add up the pauses of a healthy, busy worker, so it needs a
measurement of false revocations on real machines first.

One finding was the checker's own mistake: it took a window that had expired before any read for one that was never split.
