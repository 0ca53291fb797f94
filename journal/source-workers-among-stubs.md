# One source worker among 39,000 owners

## The question

At full size a source worker has five sources, each of which serves 39,000 owners on about 1,950 workers. No source had ever had that many receivers outside the simulation.

All figures are single runs of `stub-cluster --source-threads 4` on four cores, with JDK 25. Placement would spread five sources over five stubs, so a patch outside the repository fixed the number of source workers.
Stubs exchange no rows with sinks, so the worker had no sink. The phases with load were saturated for 5 to 90% of their time, so their delays are upper bounds.

## Steady load

| Events a second | TLS | Cores | Network thread | Busiest task loop | Packets a second | TCP segments sent a second |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | No | 0.26 | 7% | 3% | 11,100 | 3,100 |
| 75,000 | No | 0.54 | 15% | 8% | 29,900 | 8,900 |
| 250,000 | Yes | 0.93 | 22% | 15% | 36,100 | 9,300 |

No thread is a limit. I expected the packets of different loops to miss each other's write, which would have meant four times the segments, but they share it.
An idle task loop takes about 3% for each 52,000 to 104,000 notices a second, so a notice costs under 0.6 µs. During the job's start, with 195,000 subscriptions, no task loop exceeded 11% in any second.

A batch ends at 16,384 deltas. By arithmetic, a partition with over about 60,000 events/s so sends more than four batches a second, each to every worker. That was not measured, and not changed.

The output buffers were not measured here. On [real machines](three-million-events.md) they grew by 2.2 MB a second for 94,000 events/s, so two checkpoint intervals of 53 s need about 300 MB.

## A lost source worker

Stubs now track their cursors, so that they subscribe to a successor as real tasks do. One survivor took five sources, and so 195,000 subscriptions. A real cluster gives each survivor at most one.

| Events a second | Fenced after | All ran after | Highest age of `complete_through`, before and during the loss |
| --- | --- | --- | --- |
| 120,000 | | About 4.5 s | 2.4 and 5.3 s |
| 60,000 | 0.4 s | 4.1 s | 1.9 and 5.6 s |
| 30,000 | 0.6 s | 4.3 s | 3.0 and 6.1 s |

The time does not follow the input. In a profile, over half of the task loops' samples were in the handling of statuses, and a seventh in notices. No task loop got more than a third of a core, because 2,000 stubs applied
the state changes on the same cores. So I take these times for an effect of the test, but have not shown that.

## A lost broker

With `burst --broker-loss`, the worst row took 11.1 s with transactions on six brokers, and 11.9 and 10.8 s with [appends](idempotent-appends.md) on five and three. Kafka's own failover takes about 9 s. Rows were fresh again
11 to 12 s after the kill. The 20 s of further delay on [272 workers](two-hundred-seventy-two-workers.md) did not recur, and coincided there with the broker's restart and 200 planned moves.
Every sink task of this benchmark has partitions on every broker, so it cannot show that other tasks are unaffected.
