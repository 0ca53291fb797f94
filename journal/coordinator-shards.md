# A coordinator's connections on several threads

## The problem

One network thread took 0.165 cores for 272 workers on virtual machines, and would saturate at 2,000. Nothing limited the snapshots of 700 KB that it sent, and no failover had been measured at that size.

## Options

| Option | Result |
| --- | --- |
| Move each connection to the loop of its peer's address | Not built. Only the handshake names the peer, and by then TLS has timers on the first loop. |
| Choose the loop by the remote IP address | Not built. All workers of a machine, or behind one NAT, would share a loop. |
| One `Transport` for each loop, which get connections in turn | Chosen (`ShardedTransport`). A peer's packets leave on the shard that has last heard it, so a grant stays on its heartbeat's thread. |
| A queue of snapshot requests | Not built. A worker that waits asks another coordinator, so three queues would send three copies. |
| Drop a request above the budget | Chosen. A join request now counts as a sign of life, or a worker that waited 5 s would be revoked. |

## Figures

`bin/braid-benchmark stub-cluster --coordinators 3 --tls --window 4s --warm-up 4s`, three runs on an idle virtual machine with 32 cores. No phase was saturated.
The figures for one thread are from [an earlier session](cost-since-release-0-4-1.md#2000-stub-workers), so the two versions did not alternate. The coordinators' JVMs then saw 4 cores, and now 8.

| Peak of one second | One thread | Four threads |
| --- | --- | --- |
| A network thread in the job's start | 41, 52, 47% | 15, 14, 13% |
| The control thread then | 40, 46, 41% | 47, 48, 48% |
| A network thread after a pause of 4 s, writer and backup | | 51, 48, 45% and 59, 43, 45% |
| Lapsed leases in the start, a rack's loss, both pauses, and the writer's kill | | 0 in all runs |
| A lost rack is placed, in ms | 173, 133 | 151, 157, 152 |
| A killed coordinator sees all tasks run, in seconds after its start | | 4.7, 4.2, 4.4 |

The shards cost wake-ups: an idle coordinator takes 0.39 to 0.45 cores, where it took 0.28 to 0.35. A profile of the control thread has no frame above a fifth of its samples.

## What stubs do not run

| Found by reading | Change |
| --- | --- |
| `countTasksBySession` created 40,000 placements, in each planning round with a silent link, and for each state on a worker that is not admitted. | It reads the table's integers. |
| Each worker whose heartbeat is 550 ms late caused a plan of early successors, which reads all placements. | Plans are 200 ms apart. No test covers that spacing. |
| `SessionHealth` took 320 ms for a gap, where heartbeats are 250 ms apart. | Its limits grow with the interval. |
| Each worker's first requests all read `cluster/state`. | See [slow writes](slow-state-writes.md). |

## Packets

Each heartbeat is three packets, since TCP acknowledges the grant before the next heartbeat. With 272 workers, a coordinator's tunnel took 0.6 to 0.9 cores. So an echo server with that pattern and 2,000 connections ran on those machines, once for each rate:

| Interval | Round trip |
| --- | --- |
| 250 ms | p99 of 9 ms on the median client machine, and 57 ms on the worst |
| 125 ms | Median of 54 ms, and p99 of about 350 ms |

That is a margin of under two, and hosts stole up to half of a coordinator's time. So heartbeats are now 300 ms apart at 2,000 workers, and load reports share their packets. An idle coordinator then had 19,700 TCP segments a second in place of 25,100, in one run each on four shared cores.
A worker may then stall for 555 ms in place of 605, and a silent one is revoked 50 ms later. The figures above precede this change. The run after it placed a lost rack in two writes, after 124 and 299 ms, which misses the goal of 200 ms.
One with a profiler had taken 500 ms. Placement had changed meanwhile too, and the cause was not isolated.

## What remains

- Fewer heartbeats need a longer lease, which a worker chooses before it knows the cluster's size.
- More than two racks' worth of stalled workers defers revocations to 3.6 s. Among 2,000 workers that is 1.6% of them.
- An idle worker took about 0.034 cores 15 s after its job's start: sockets, heartbeats, Kafka's thread, compilers and the collector took 0.005 to 0.007 each, and tasks 0.004. No single change would reach 0.02, and none was tried.
