# Threads of a worker

## The problem

Tasks are single-threaded state machines. A worker must step them, move their packets, answer
200,000 reads a second on 8 cores, and never send a heartbeat late.

## The choice

| Thread | Work |
| --- | --- |
| One loop for each core | A `TaskHost`, and a share of the HTTP connections |
| One network loop | All connections between tasks, and accepting |
| One heartbeat loop | The `WorkerAgent` and its own connections |
| Pools | The object store, background work, host name lookups, status replies |

The alternatives below were rejected by reasoning or by reading Netty's source. None was measured.

- **Separate HTTP threads** add two hand-overs to each read, each with a possible wake-up. On the
  task loop, all requests of one `select` share one step, and so one packet for each owner's loop.
  The price is that a long step delays that loop's reads, so a step now
  [ends after 10 ms](real-machines.md#a-newly-started-worker-stalled-its-readers-p3-runs-1-and-2).
- **Peer connections on the task loops** save little, since a packet is usually for another loop
  than the one that owns the socket. A long step would delay all loops' packets to that peer.
- **Steps as tasks of a stock Netty loop.** Netty logs a task's exception and carries on, which
  would leave a broken host under a valid lease. `ManualIoEventLoop` lets the order be explicit:
  sockets, inbox, step, sleep. Inbox entries and steps run outside Netty's `catch`, and an
  exception ends the process.

Netty's NIO selector rounds its timeout to the nearest millisecond, so a deadline less than 0.5 ms
away would make the loop spin. The loop adds 0.5 ms, and steps up to 1 ms late.

A loop that hangs without throwing is not detected. A watchdog would have to tell that from a
paused process and from a long collection.

## Reads

Four workers with two loops each, three coordinators and the broker were pinned to 8 cores of a
32-core virtual machine. `wrk` ran on the other cores, in a closed loop, with log-uniform keys, and
checked only the status. There was no ingest, and two workers held all the tasks. Other work kept
the load average near 50, so the rates are rough. CPU time is the four workers' sum.

| Request | Three runs | p99 | CPU |
| --- | --- | --- | --- |
| One key, 512 connections | 175,000, 200,000 and 196,000 a second | 8.2 to 9.5 ms | 17 to 18 µs user and 12 µs system for a request |
| 1,000 keys, 32 connections | 2.4M, 2.3M and 2.3M keys a second | 21 to 32 ms | 1.9 µs for a key |

The first runs gave 44,000 to 101,000 a second, at 36 to 119 µs. That looked like a slow path, but
the profile was flat, with no method above 2%. The load average was over 100, and on one worker the
C2 compiler had used more CPU time than both task loops together. The code did not change between
those runs and the table's. Four runs at 231,000 to 299,000 do not count: rate times CPU time came to
more than 8 cores in the faster ones, which showed that a restarted worker was not pinned.

System time is 40% of a read, and no gain in Java code touches it. Of the profile's Java samples,
writing the reply was 23% and decoding the request 10%.

## Cold starts

The guess was that a successor would spend its first seconds loading classes, and that all of the
core should be loaded at start-up. A log of class loading showed about 50 classes on a surviving
worker in the three seconds after a `kill -9`, so that was not built. What is done: every worker
connects to a job's brokers when it learns of the job, and each node sends itself one HTTP request
at start-up. A worker with no task at all was not measured.
