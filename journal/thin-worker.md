# A thin worker

## The problem

With 272 workers, two to a core, events off the failed paths took up to 14.9 s. A loaded worker took 0.25 cores and sent 800 to 1,300 packets a second, for
under 1,000 events a second. In profiles of such a worker no method has more than 2%, and the kernel has 5 to 13% of the event loops' time. A wake-up of a
loop costs 200 to 350 µs, which I take for cold caches and barely compiled code. So the cost follows packets and wake-ups, not events.

## The test

`scripts/scale-run` on four cores of a shared virtual machine, with JDK 25 and TLS: 10 workers with one loop, one coordinator, a broker, MinIO and the driver. 4 partitions,
174 tasks, 6,000 events/s, and a killed worker. A patch outside the repository made the workers use the intervals of 272 workers, gave each topic one sink task, and cut the
driver's probes to 100 a second. Figures are means of the four workers with neither a source nor a sink, from 23 to 41 s after the load began.

**The cores were 82 to 100% busy in every run,** so the delays say little, and wake-ups include preemptions. An owner had 4 source workers, where a real one has 32.
The stub cluster has the right size, but its real worker's sink keeps subscribing to stubs, which was most of that worker's packets.

| Version, one line for each run | Cores | Wake-ups a second | Data segments in a second | Cores of the task / network loop |
| --- | --- | --- | --- | --- |
| Before | 0.194 | 681 | 124 | 0.059 / 0.053 |
| | 0.189 | 686 | 125 | 0.060 / 0.055 |
| Longer intervals, rounds, deferred acknowledgements and no warm-ups | 0.145 | 472 | 86 | 0.042 / 0.033 |
| | 0.146 | 457 | 85 | 0.043 / 0.034 |

Those rounds had 25 ms. The next runs, one each, have the class cache, and differ only in the round. Without rounds, the warm-ups run and fetches are not spaced.

| Round | Cores | Of those, C2 | Wake-ups a second | Cores of the task / network loop | HTTP p99, ms |
| --- | --- | --- | --- | --- | --- |
| None: the intervals and deferred acknowledgements alone | 0.175 | 0.051 | 675 | 0.035 / 0.038 | 325 |
| 25 ms (**chosen**) | 0.107 | 0.007 | 422 | 0.030 / 0.026 | 360 |
| 50 ms (abf0b7c0) | 0.080 | 0.009 | 317 | 0.021 / 0.016 | 430 |

50 ms leaves little of the target, and adds about 50 ms to the mean read. It was first chosen because saturated machines had cost seconds, and [withdrawn](two-hundred-seventy-two-workers.md#run-3-on-4e24a3d3) after it had missed the target on real machines. In the run with 50 ms, source workers had twice
the final round and fetch interval. With four workers, nothing changes: the freshness benchmark at 30,000 events/s had a steady p99 of 120 / 432 and 90 / 410 ms before, and 92 / 420 after.

The warm-up's thread took 0.006 to 0.009 cores before, mostly to measure that there was no idle time. The rare pings and the merged writes were not measured,
because this test's source workers have one loop and also have owners. By calculation they save 64 and 256 segments a second on an owner with 32 source workers of two loops.

The goals of 0.02 cores when idle and 0.08 at 1,500 events/s are **not met**: the 0.080 above are for 600 events/s. An idle worker took 0.044 cores 10 s after its job's start: network 0.009, compilers 0.012,
heartbeats 0.008, tasks 0.006, Kafka's thread 0.003, and the driver's metrics 0.002. Rounds of 25 ms did not help it, because its packets were further apart.

## Decisions

| Question | Choice | Why |
| --- | --- | --- |
| Intervals | From budgets of packets and entries, up to half of a freshness target of 500 ms | The old table stopped at 80 ms for 272 workers, and its notices missed the batches' ticks, so each took a packet of its own. |
| One loop for sockets and tasks | Not built. The network loop wakes a task loop once a round. | A slow function would also silence the worker's links and the sampling that names it, and so look like a cut. |
| Fixed ticks for the network loop | No: a round starts only with input | An idle worker would wake 40 times a second, and every write would wait. |
| Writes | At once, except on a worker with sources on several loops | A reply would otherwise wait a whole round at each hop. |
| Reads | Their reply timeout includes four rounds | Rounds use about half of 100 ms, and each timeout sends two probes, which add to the load that caused it. |

A link that gets a batch every 250 ms no longer counts as busy, so its cut is reported up to 850 ms later than in a small cluster.

## Compilation: no default changed

These runs had 12 workers at 12,000 events/s before the changes above, all saturated, one run each. Figures are means of all workers, in the first 20 s of load and later.

| JVM | Cores | Of those, C2 |
| --- | --- | --- |
| No class cache | 0.231, 0.238 | 0.017, 0.045 |
| Class cache | 0.238, 0.211 | 0.064, 0.017 |
| Class cache, `-XX:-AOTReplayTraining` | 0.231, 0.239 | 0.018, 0.047 |
| Class cache, C1 alone | 0.194, 0.198 | |

C1 alone gains 6 to 18% in the first minute. But a JVM's options are fixed before it knows its role, and a method that was once excluded from C2 stays excluded, so a worker that
later gets a source or a burst would stay slow. I expected most of C2's time to go to Netty and the clients, whose rate the budgets bound. A compiler directive that excluded those
gained nothing: 0.132 and 0.104 cores against 0.119 and 0.107. With the class cache, C2 compiles whatever was hot in the training, mostly Braid's own core and store.
A lower priority for C2's thread alone was not tried, because a starved thread can delay a safepoint.

## 272 real workers

One run had the first four changes with rounds of 25 ms, but not the rare pings, the merged writes, the longer fetch interval or the longer reply timeout. An owner took 0.158 cores, and the mean worker
sent 580 to 740 packets a second. The run was exact, and **failed P3 and P4**: 25 machines were 99% busy, nearly all of them with a sink. In the simulation of that shape an owner sends 93 packets a
second and a source's loop 1,000, so about 250 of the mean were probably reads and the recorder's job.
