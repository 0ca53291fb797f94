# A new JVM's first recovery

## The problem

A worker's first recovery ran on uncompiled code. The warm-ups against that took 11 to 15 CPU-seconds. The recovery's warm-up paused only
when one of its own worker's loops was saturated, and the S3 client's never did.

All figures are from virtual machines with 8 cores, whose speed varied by a factor of up to three within an hour. So only runs in one
table compare, and those alternated. In the *cold takeover*, a worker on 2 cores, with TLS and MinIO, gets all 32 tasks of a killed
worker, at 20,000 events/s. Its time runs from the first assignment until all tasks run.

## What each change gains alone

| Cold takeover, 0.3 s after the worker joined, JDK 17 | Until it has joined, s | Recovery, s |
| --- | --- | --- |
| Before | 4.5, 4.3, 4.5 | 4.9, 3.4, 5.5 |
| Warm-ups use only idle CPU time | 4.5, 4.0, 3.9 | 3.3, 2.9, 3.5 |
| And a dynamic class data sharing archive | 2.5, 2.0, 2.7 | 2.3, 2.6, 3.5 |
| And JDK 25 with its cache instead | 2.5, 2.7, 2.6 | 3.1, 3.4, 3.2 |

With all changes of this page, and a kill that no longer waits for the lease:

| | Until it has joined, s | CPU-seconds between the join and the kill | Recovery, s |
| --- | --- | --- | --- |
| JDK 25, no cache, 0.5 s after the join | 3.4, 3.5, 2.9 | | 2.2, 2.2, 2.5 |
| JDK 25, cache | 2.5, 2.0, 2.1 | | 1.8, 1.9, 1.9 |
| JDK 17, cache | 2.5, 1.8, 2.1 | | 3.0, 1.5, 2.9 |
| JDK 25, cache, 11 s after the join | 2.1, 1.4, 2.1 | 8.0, 5.2, 6.2 | 0.5, 0.7, 0.9 |
| JDK 17, cache, 11 s after the join | 2.0, 1.6, 2.0 | 7.2, 6.5, 8.4 | 1.0, 0.9, 1.2 |

I had expected the cache to replace the warm-up. It mostly shortens the start. A cold takeover keeps both cores busy, and its profile is
flat: compilers 33%, task loops 28%, the S3 client 13%, the Kafka client 10%, and backfills 7%.

## JVM options that were tried

| Option | Cold takeover, s | Verdict |
| --- | --- | --- |
| None (JDK 17 with its archive) | 2.2, 3.2, 4.1 | |
| C1 alone | 1.4, 1.4, 1.7 | The best, but a worker needs C2 for its throughput. |
| C1 with profiling, and no C2 | 2.6, 2.7, 2.9 | So the cost is the profiling code, more than C2's thread. |
| `Tier3DelayOn=0`, which postpones profiling while C2 has work | 1.6, 2.0, 2.5 | Not kept: the ranges overlap, and JDK 25 gained nothing. It deserves a quieter machine. |
| Five times C1's invocation thresholds | 1.8, 2.6, 3.3 | No clear gain |
| A lower priority for the compiler threads | 2.0, 3.3, 4.0 | The tasks then stay in the interpreter. |
| `-XX:-AOTReplayTraining` on JDK 25, against 1.8, 1.9, 1.9 | 2.5, 1.9, 2.0 | No gain |

## Spare CPU time

| Option | Verdict |
| --- | --- |
| `SCHED_IDLE` or a high nice value for the warm-up's thread | Not tried. A starved thread delays every safepoint, and the compilers would keep their priority. |
| The busy time of the worker's own loops | The old rule. It sees no other process. |
| The idle time of the worker's CPUs in `/proc/stat`, limited by its unused quota | Chosen. The allowance starts at 5 ms and doubles, so workers that share cores do not all take the same idle time. |

Twenty workers with S3 on 2 cores were ready after 61 s instead of 111 s, in one run each. Before, their warm-ups then kept both cores
saturated for another 20 s. Now they take 35 s, and leave 0.4 cores idle.

The price is that warm-ups end later: after 7 s instead of 5 s on an idle worker. On 30 real workers at up to 50% CPU, those that completed took 4 to 37 s,
and about four in ten were ended early, when faults began 100 s after the job's start.

## Ranged reads without the SDK's pipeline

In the first second of a rack loss, the S3 threads had a third of the workers' CPU time. `S3RangeReader` keeps only the SDK's signer and HTTP
client. These are milliseconds of process CPU time for each GET of 4 KiB, in three runs on a busy machine:

| Requests of a new JVM | Whole SDK | Signer and HTTP client |
| --- | --- | --- |
| The first 100 | 5.9 to 6.9 | 3.1 to 4.0 |
| 300 to 1,000 | 2.0 to 3.6 | 0.7 to 1.1 |
| 3,000 to 8,000 | 0.63 to 0.65 | 0.25 to 0.38 |

In a quarter of the rack loss benchmark, the worst cold read fell from 2.2 and 1.7 s to 1.0 and 1.0 s. Active keys did not gain: 2.6 and 3.6 s before, 3.2 and
3.3 s after. The path has run against MinIO only. If Amazon S3 refused its signature, every ranged read would take two requests.

## Sources first

Every owner waits for the recovering sources, which shared one time slice with all other recovering tasks. They now have their own.
[An earlier attempt](restore-cpu.md) had gained nothing. These are the worst events over HTTP in seconds, from alternating runs:

| | Shared slice | Own slice |
| --- | --- | --- |
| A quarter of the rack loss, active keys | 3.0, 3.1 | 2.0, 2.1 |
| The same, later, when the machine was slower | 2.7, 3.3 | 2.7, 3.6 |
| One killed worker at 350,000 events/s, on the path | 0.60, 0.50, 0.77 | 0.58, 0.62, 0.67 |
| The same, off the path | 0.27, 0.21, 0.25 | 0.20, 0.27, 0.29 |

So it helped in one series of two, and no cost to running tasks was measurable.

That quarter is `rack-loss --workers 4 --aggregates 300 --rate 22500 --partitions 8 --store-mb-per-s 50 --engine-cores 0 --directory /dev/shm`.
On b3ba868d, active keys took 2.8 s over HTTP and 3.4 s in the topic, and all state was local after 1.09 reloads. A run of twice that size
was invalid: the machine was 40 s behind before the fault, and the killed rack had no task by then.

## Black-box runs that failed P3

**The three large-state scenarios** had failed while they ran side by side on 6 cores each. Alone on 8 cores, with the same seed, all three
pass before and after these changes. In `racks-lost`, all six workers' warm-ups used to run for 16 to 21 s during the initial load. Its worst
delay outside the faults was 1.8 s then, and 0.8 and 1.1 s in two runs since. On 4 cores, `workers-added-and-drained` still fails, with 5.0 s.
It took 35.8 s there before these changes and those to placement and failure detection, in one run each.

**Seed 338471** failed 8 s after its load began, and the warm-ups were suspected. But no worker logged one. All 8 cores were busy for the
first 30 s: about 45% with the three new brokers, half of that in their compilers, 20% with the recorder, and 35% with Braid. Local runs now limit
the brokers and the recorder to C1. The limits, the load, the seeds and Braid's JVMs are unchanged.

| Worst off-path event in the topic, s | With C2 | C1 alone |
| --- | --- | --- |
| The first 25 s | 2.4, 2.2, 1.9 with the old warm-ups, and 2.8, 2.9 with the new | 0.8, 0.9, 0.6 |
| The first minute of a longer run | 2.0 | 1.5 |
| Its second minute | 0.65 | 0.99 |

So C1 costs a little once C2 would have finished, and the machine has under one idle core either way. The full run of that seed then failed at
another point, which is an [open problem](open-problems.md#new-workers-and-restores).
