# Fencing a worker whose process has exited

## The problem

After `kill -9`, the worst event took 0.84 s over HTTP and 0.99 s in the topic, against goals of 0.4 and 0.6 s. The recovery itself took
about 50 ms. The rest was the lease, which the successors waited out because a closed connection does not prove that a process is dead.

## The floor of each phase

| Phase | Floor |
| --- | --- |
| The kernel frees the process's memory, and then closes its files | About 7 ms for each GiB in huge pages, and 160 ms in small ones |
| The report reaches a coordinator | One TCP connection and one message |
| The revocation, the fence and the new placement | One compare-and-swap |
| The checkpoint | One LIST and one GET |
| Replay and barrier | As for one task's restart: 50 to 100 ms at 500,000 events/s |
| The result topic | The producer's initialization, a scan and a commit |

The first row is the time from `SIGKILL` until a pipe from the process closed, three runs each on a busy machine:

| Resident memory | Huge pages, ms | Pages of 4 KiB, ms |
| --- | --- | --- |
| None | | 0.8, 1.4, 0.9 |
| 1 GiB | 12, 8, 8 | 162, 213, 235 |
| 4 GiB | 30, 22, 30 | 658, 610, 677 |

I had expected that row to be negligible. Workers ask for transparent huge pages, so it is, unless the host has turned them off.

## Options

Only the last was built.

| Witness | Why not |
| --- | --- |
| A parent JVM that starts the worker | About 40 MB and a JVM's start for each worker, and the service manager would track the wrong process. |
| A child JVM that waits, with TLS connections | The same memory: 4 GB for 100 workers on one machine. |
| A shell that starts a JVM after the exit | A JVM's start and its first TLS handshake take most of a lease. |
| Any node with the same kernel boot and PID namespace, through `/proc` | It misses a worker that is alone on its host, which is the usual deployment. With `hidepid`, another user's live process looks dead. |
| The restarted worker, with an identity token like a coordinator's | It asks to join over a second after the exit, when the lease has ended anyway. |
| A `bash` child that holds a signed report | Chosen. One mechanism covers local clusters and real ones. |

## The design

At each join the worker encodes `SessionEnded` with the session's id and nonce, signs it with the cluster secret, and writes it into a pipe to its
watcher. The watcher blocks on that pipe, so it uses no CPU. When the pipe closes, it checks that the kernel has given it another parent.
That happens only after the worker's last thread has exited, so a pause or a pipe that was closed by mistake sends nothing.

`bash` has no TLS, so the coordinator's node port takes this one kind of message without it. The signature gives the same authentication as
the certificates, which derive from the same secret. A report is true for good once it is sent, so a replay is harmless. The watcher never has
the secret, only a report for its own worker's session. A hash of a one-time value in the registration would have worked too, but would have changed the stored format.

Any one coordinator may act on a report, because it needs no clock and no majority. One write revokes the session, removes it, and places its
tasks. It removes only that session from each task's list of unfenced sessions, so a task whose earlier epoch may still hold a lease keeps waiting (R6).

A live worker that reads its own revocation ends its lease and sends the same message over its control connections.

What the dead process had already sent, such as a PUT or a packet, may still arrive. That is no new case: R5 permits any pause between the
lease check and the send.

## Cost

A waiting watcher has 3.1 MB resident, of which 340 KB is its proportional share, and had used no measurable CPU time after seven minutes.

## Containers

The image ran the JVM as process 1, whose exit makes the kernel kill the watcher. In a PID namespace, no report arrived that way. Under
`bin/lib/container-init.sh` it arrived after SIGKILL and after SIGTERM, and the exit codes were 137 and 143.

## The first failover was slow

On real machines the coordinator that wrote the revocation took the report 120 ms after the first one did. The watcher sends to all of them at once, so that was
not the cause. The writer was loading the planner's classes and linking its lambdas, because another coordinator had placed the job. Each coordinator now plans one failover ahead of time
(`FailoverWarmUp`). From the kill to the stored revocation, in one run each on 2 cores of a busy machine:

| | First kill, ms | Second kill, ms |
| --- | --- | --- |
| Without it | 237 | 141 |
| With it | 114 | 113 |

## On a saturated machine

With the machine and the command of [silent workers](silent-workers.md#what-each-change-gains), but `--faults kill-worker`, and without that warm-up:

| ms | Before (e926a88) | With the proof |
| --- | --- | --- |
| Fenced after the last heartbeat | 911, 920, 912 | 307, 231, 167 |
| Worst event, HTTP | 1,020, 1,046, 976 | 622, 559, 482 |
| Worst event, topic | 1,360, 1,419, 1,361 | 989, 1,259, 1,199 |
| Worst event off the path, topic | 268, 321, 383 | 566, 557, 644 |

The fence came 0.7 s sooner, but the rows only 0.2 to 0.5 s. The lease had hidden the load and the replay, and without spare CPU those are now the larger part.
The runs with the proof also had a worse steady p99 (134 to 170 ms over HTTP against 75 to 119), for a reason that I did not find. One earlier run with the proof, with a steady p99
of 40 ms, gave 241 and 342 ms.
