# Source workers

## The problem

From 256 workers on, sources were packed on few workers, and other tasks avoided the workers that had a source. Reading the code against the shape of the run on 272 workers showed four gaps:

- The threshold counted only the workers that could take tasks at that moment. With 17 of 272 lost or without a lease, owners went to the source workers, which looked idle.
- A source worker's replacement had no source. So it was the emptiest and largest worker, and got owners, while the source workers only became fewer.
- Once a quarter of them was missing, lost sources went to workers without a connection to their receivers.
- A replacement's share counted the source workers' event loops too, and was 16 tasks where its peers had 20.

## Options for spares

| Option | Result |
| --- | --- |
| Empty workers that keep connections to all others | Not built. They need a new mode in the stored state, idle machines, and traffic that keeps their links open. Their code would still be cold. |
| A standby for each source | Not built, for the same reasons. |
| Each source worker is a spare for the others | Chosen. It is connected, and has compiled the code. A job with one partition has no spare. |

The pool is derived from the state in each round, and nothing is stored. A replacement joins it by a planned move, and opens its connections during the preload, when nothing waits for them.
The time of those handshakes was not measured at 2,000 workers. `TaskPlacerTest` and `LargeClusterTest` cover each gap.
