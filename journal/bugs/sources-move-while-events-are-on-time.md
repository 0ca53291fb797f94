# Sources and sinks left workers whose events were on time

**Found by** the run with 2,000 workers, in which 0.39% of the tasks moved without a fault. That breaks P4.

**How it showed.** Ten workers lost their sources and sinks for their round trips, and rebalancing later moved tasks back. Three of those moves preceded the load.
The table has the other seven, with the worst probe through the worker's sources in the 8 s before the move. The median worker's worst was 0.5 to 0.6 s, and 0.8 s at the start.

| Round trip that the coordinator logged | Worst probe over HTTP | Tasks of the main job that moved |
| --- | --- | --- |
| 163 ms | 0.8 s | 20 |
| 213 ms | 0.8 s | 20 |
| 217 ms | 1.6 s | 20 |
| 218 ms | 0.8 s | 20 |
| 222 ms | 1.1 s | 21 |
| 265 ms | 1.7 s | 31 |
| 971 ms | 3.5 s | 20 |

Only the last had late events. The moves at 218 and 265 ms caused [the two slowest recoveries](recovery-after-source-move.md).
The sinks of the workers at 217 and 222 ms did have late rows. But they also had some at round trips of 30 to 140 ms, so the round trip does not explain those.

**Cause.** The threshold of 150 ms was the lowest round trip of four late workers in an earlier run, from samples of 10 s. Such samples understate what the coordinator sees: they show 190 and 255 ms for the worker at 971 ms.

**Fix.** The threshold is 300 ms. A longer confirmation would not help, since two workers stayed at 70 to 220 ms for 90 s. The figure rests on these ten moves, and the run was not repeated.

**Test.** `SlowSourceTest.sourcesStayAtARoundTripOfAQuarterOfASecond`.

**Cost.** A worker with round trips of 150 to 300 ms keeps its sources, whose events then take up to about a second longer.

## Two revocations that took 3.9 s

Both machines had lost over half of their CPU time to their hosts in the last seconds before the fault. Such a worker counts as starved, and has a timeout of 3.6 s.
That is unchanged, because [such machines stall for seconds](../stolen-time.md), and a shorter timeout would revoke them without a fault.
