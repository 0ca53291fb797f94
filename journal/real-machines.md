# The black-box check on real machines

All figures here come from small virtual machines whose traffic went through tunnels. The tunnels use the machines' own
cores, and processors differ by up to a factor of 2. The figures show which promises hold, and are no benchmark.

## The setup

Twelve machines, started as [docs/deployment.md](../docs/deployment.md) describes. Round trips were 1 to 3 ms.

| Machines | Cores each |
| --- | --- |
| 4 workers in 2 racks | 2 |
| 3 coordinators, from run 2 with `--no-rebalance` | 1 |
| 3 Kafka 4.4 brokers | 2 in run 1, then 6 |
| MinIO 2025-01-20 on one drive | 2 |
| The recorder, which no fault hit | 8 |

The checked job had 22 tasks, 6 partitions and 4,000 events/s. The Pollenfeed job ran beside it, with 38 tasks and
20,000 events/s. Its counts were not checked. Workers failed in rotation, so that each victim had tasks.

A *power loss* killed a machine's processes without closing their connections, and dropped its unsynced writes. It did
not reboot the kernel, so a coordinator came back as a restart. A *silent* one was preceded by a partition.

A fault's window ended 5 s after the command that restarts a node, and 15 s after it for a broker. `--clock-error` was
the largest measured lead of a worker's clock: about 10 ms in runs 1 to 3, and 30 ms in run 4. The checker had only that
one tolerance, for the whole history. It would have hidden the first bug below, so an injected skew now has a tolerance
of its own, which ends 1 s after the fault.

## Before the runs: MinIO lost an acknowledged write

Three PUTs of one name (`v1`, `v2`, `v3`) all got 200. After a power loss a few seconds later, a GET returned `v2`. With
`MINIO_FS_OSYNC=on` it returned `v3`, and a PUT took 8 to 16 ms instead of 6 to 12. That is one trial each. If
`cluster/state` went back like that, epochs could be issued twice. All runs used the setting, and the docs require it.

## The runs

| Run | Commit | Seed | Load | P1 | P2 | P3 | P4 | P5 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 26d7d2c | 101 | 10 min, 2.35M events | pass | pass | **fail** | pass | **fail** |
| 2 | 98d2333 | 101 | 10 min, 2.34M events | pass | pass | **fail** | pass | pass |
| 3 | 925967b | 101 | 5.5 min, 1.29M events | pass | pass | **fail**; pass with the broker's longer window | pass | pass |
| 4 | 0be1e93 | 907 | 11.5 min, 2.69M events | pass | pass | **fail** | pass | pass |

Runs 2 and 3 were built before a rebase onto other changes, which gave those commits their ids. Runs 1 and 2 had the same
faults, and run 3 repeated those that had failed. Run 4 had another order, other victims and a few more faults. Kafka lost no acknowledged event in any run, although the broker that lost power
logged truncated segments in run 1.

Each cell is the worst delay in seconds from acknowledgement to publication, over HTTP / in the topic. It includes the
readers' polling interval. Most faults lasted 8 to 14 s. A delay *on the path* is no violation. Bold ones are over the limit.

| Fault | Run 1, off the path | Run 2 | Run 3 | Run 4 | Run 4, on the path |
| --- | --- | --- | --- | --- | --- |
| Outside every window | **2.0 / 6.8** | **4.2 / 7.6** | **2.3 / 4.6** | 1.3 / **3.7** | |
| A worker loses power | 0.6 / 0.9 | 0.8 / 0.6 | 0.7 / 0.4 | 0.8 / 0.3 | 2.9 / 3.3 |
| A worker is destroyed, and replaced by an empty machine | 1.8 / 0.4 | 1.0 / 0.4 | 1.1 / 0.3 | 1.4 / 0.4 | 4.8 / 5.4 |
| A worker is isolated, and the new machine takes over | **3.5** / 0.4 | **2.7** / 0.3 | 1.3 / 0.3 | 2.0 / 0.3 | 4.9 / 5.5 |
| A worker cannot send | **2.2** / 0.7 | 0.7 / 0.3 | | 0.9 / 0.3 | 4.0 / 4.8 |
| A worker cannot receive | 1.0 / 0.4 | 1.0 / 0.3 | | 0.7 / 0.5 | 3.0 / 3.7 |
| A cut between two workers | 1.5 / 0.3 | 0.8 / 0.4 | | 0.8 / 0.3 | 7.8 / 7.9 |
| A cut between a worker and two coordinators | 1.6 / 0.4 | 1.0 / 0.2 | | 0.7 / 0.3 | 2.8 / 3.2 |
| A cut between a worker and the brokers | 0.3 / 0.4 | 0.2 / 0.2 | | 0.2 / 0.3 | 11.0 / 11.1 |
| A rack loses power silently | 1.2 / 0.4 | 1.7 / 0.3 | | 0.8 / 0.8 | 2.9 / 3.2 |
| A coordinator loses power | 0.3 / 0.3 | 0.3 / 0.3 | | 0.4 / 0.4 | |
| A coordinator is isolated | 0.4 / 0.5 | 0.3 / 0.3 | | 0.3 / 0.3 | |
| A coordinator is destroyed and replaced | | | | 0.3 / 0.4 | |
| Two coordinators are isolated | | | | | 7.7 / 7.7 |
| A broker loses power | | | | | 10.3 / 10.8 |
| MinIO loses power (run 4: silently) | 1.8 / **5.7** | **3.9 / 7.6** | 0.4 / **2.3** | 0.4 / 0.8 | |
| Every Braid node sends 40 to 60 ms late | **12.4** / 1.0 | 0.8 / 0.9 | | 0.8 / 0.9 | |
| They lose 2% of their packets (run 4: also reorder and duplicate 2%) | 0.7 / 0.7 | 0.9 / 1.0 | | 0.7 / 0.7 | |
| One worker's clock is 30 s ahead (run 4: 45 s) | 1.9 / 2.1 | 2.1 / 2.1 | 0.3 / 0.3 | 0.5 / 0.6 | |
| All workers' clocks are 1 h behind | **4.3 / 6.2** | 2.1 / 2.1 | 0.4 / 0.3 | 0.5 / 0.5 | |
| All workers' clocks are 20 s ahead (run 4: 120 s) | 2.1 / **2.3** | 2.1 / 2.1 | 0.5 / 0.5 | 0.5 / 0.6 | |
| All coordinators' clocks are 1 h ahead | 0.3 / 0.3 | 0.3 / 0.3 | | 0.7 / 1.0 | |
| All Braid nodes lose power | | | | | 18.0 / 21.3 |

The limit is 2 s above the median without faults, so 2.1 s is at the limit. Faults after which every task may stop have
no events off the path. Outside the windows, p99 was 330 / 580 ms in run 4, and 205 / 214 ms in run 3's second check.

## What failed

### `complete_through` stayed in the future (P5, run 1)

All workers' clocks were 20 s ahead for 8 s. For 20 s after the correction, 111,262 reads lacked events that their
`complete_through` claimed. Receivers kept the highest time of each source. With a clock that was a year ahead for one
moment, that would have lasted until every task had restarted. One such source was enough for a subtler error: it no
longer limited the minimum, so it could stall unnoticed.

The simulation had missed it, because its checker tolerates the largest error that any clock ever had. Now the latest
time counts, so `complete_through` can go back. Two tests of `WallClockTest` failed before the change.

### A forward step of the clock stalled some events for 2 s (P3, runs 1 and 2)

My first guess was Kafka's network client, which measured its timeouts on the wall clock. That was a defect: a step
forward expires every request, and by its code a step back suspends timeouts and reconnections. It now uses
`MonotonicTime`. No test steps the real clock, so only these runs cover that. But run 2 still had 2.1 s.

The 2 s were the status interval. The step ends the lease until the next grant, and the worker discards what it would
send meanwhile, including confirmations of rows. A row edge has one frame in flight, so it waited for the periodic
status. Any lost confirmation had that effect. A receiver now repeats its status when a notice shows that the sender
still waits. The third test of `WallClockTest` failed before that change, and run 3 had 0.3 to 0.5 s.

### A newly started worker stalled its readers (P3, runs 1 and 2)

The replaced machine had never run a task when it took over those of an isolated worker. Its replies took up to 1 s and
had no keys, so off-path events were 3.5 s late for its reader. The other readers and the topic were not affected. It
reproduced without a partition: 30 tasks ran after 5.3 s on a new JVM, against 1.1 s for 15 tasks on older JVMs without load.

A profile of a second such takeover showed the cause. For two seconds, 32 to 40 threads of the S3 client used 84% and
59% of both cores, mostly in the interpreter. The two event loops got 5% and 21%, and the compilers 12% and 29%.
Collections paused for at most 0.1 s.

| Option | Result |
| --- | --- |
| End a loop's step after 10 ms, and continue with the next task (`TimeSlice`) | Kept. The worst off-path delay was 3.5 s before, then 2.7, 1.3 and 2.0 s in runs 2 to 4. Those are single runs on different machines, and run 2 also had a longer read timeout, so the gain of this change alone is not measured. |
| Repeat the S3 warm-up's reads 250 times at start-up | Dropped. In alternating trials 13 tasks ran after 3.2, 3.9, 4.2 and 4.0 s with it, and 4.0, 4.2, 3.7 and 5.1 s without. The slowest read took 0.6 to 0.8 s either way. |
| Fewer store threads on a small machine, or a lower priority for them | Not tried |

So this is reduced at best, and not removed: a new worker with 2 cores is near the limit of P3 during its first recovery.

### Tasks run before they are current after a loss of all nodes (P3, run 4): not fixed

17 s after the power loss every task reported `running`, which ends the fault's window. The four new JVMs were still
catching up. 1,035 events took up to 3.7 s to reach the topic, and in 494 reads `complete_through` was up to 2.4 s old.
To locate the violations, I checked the history again with that window ending 7 s later. It then had none, so all
lie in those seconds. The verdict stays a failure. A task is `running` once it has reached the heads that it asked for
(R7), which on cold workers are seconds old by then. The local check shows the same after `kill-all`.

### Two faults of the check itself

- **Delay.** With a round trip of about 100 ms between workers, the recorder's `timeout_ms` of 100 made most remote keys
  unavailable for the whole fault (run 1: 12 s), while the topic stayed within 1 s. That is the documented answer.
  From run 2 the recorder used `--batch-timeout 250ms`. The limit of 2 s is unchanged, and a reader's waiting counts
  toward it.
- **The broker's return.** About 3 to 11 s after the broker's restart, Kafka itself stalled: the recorder's stock
  producer waited up to 10 s (run 1), 14 s (run 2) and 5 s or more (run 3) for acknowledgements, for 25 s and longer. That
  outlasted the declared window, and overlapped the loss of MinIO. More cores did not help, and neither did
  `replica.socket.receive.buffer.bytes=-1`, which I kept. I did not find the cause. Run 3 was checked a second time with
  the window ending when acknowledgements were below 1 s again, 14 s later, and then had no violation. Run 4 used that
  rule from the start, and the window lasted 68 s. In run 1 Kafka
  also moved leaders during the skew of one hour, and producers waited 4 s.

### Review of those two changes

The reviewer had written neither the engine nor the check. Neither change was quite as strict as the original, and both
were replaced.

**The batch timeout of 250 ms is sound for P3, but sampled less for P2 and P5.** No promise says that a read is answered within
100 ms, so with a round trip of that length the original check was wrong. A delay is measured to the end of the reply that
first covers the event, against an unchanged limit, so a longer wait can only count against Braid. But a batch with one
unavailable key waits out its timeout. During a recovery, which is when a stale row is likeliest, a poll then came every
350 ms and not every 200 ms. Now only the poll has the longer timeout, and while it waits beyond 100 ms a second reader
asks for the same keys with the original one.

**The longer window after a broker's fault was weaker.** Braid cannot be blamed for a stall of Kafka, and the stock producer's
latency is independent evidence of one. But the window was global. It excused every delay of any length, in the gaps between
stalls too, and any restart of any task, for 68 s in run 4. It was also extended by hand after the run. Now a broker's fault has its own
kind, which allows no restart at all, and keeps its original length. Afterwards the checker subtracts from a delay only the time in
which a producer was in a wait of over 1 s (`KafkaStalls`), and the rest must be within the usual limit. A stall of one partition
still counts for all, because an open transaction can hold back any of them.

I chose that rule first, and then checked the stored histories again with the original windows. Run 3 passes, with 37 s of stalls.
Run 4 has 54 s of stalls, and only its known violations after the loss of all nodes. So the weaker window had hidden nothing.

## What is not a violation, but slow

- A worker that is cut off from all brokers keeps its tasks, so their events waited for the whole fault.
- Two workers that cannot reach each other took 7 to 9 s to resolve.
- After a power loss of all Braid nodes with 5 s of downtime, the first events appeared after 17 to 20 s over HTTP. In run 2 the
  JVMs took 6 s to start and join on these machines, and the cold workers 8 s to recover.

## Commit 94b6e23: a start-up and a soak, but no check

The same twelve machines started with a cluster secret and TLS. All coordinators were admitted, and all workers joined.
No job ran on them and no fault was injected.

Another machine with 8 cores ran `braid cluster up` (4 workers, 3 coordinators, 1 broker) with the Pollenfeed job, under
`braid load --rate 150000` for 23 minutes: 209 million events. No worker was revoked, all 40 tasks kept epoch 1, no Braid
node logged a warning, and the lag was 0 at the end. The counts were not checked.

The goal was 30 minutes at 70% CPU, to test the shorter timeout for a broken link. The rate was too low for that: by
`/proc/stat` the mean was 27%, and only the first 20 s were above 70%. [recovery-time.md](recovery-time.md#the-soak) has that test.

## Run 5: commit 94deaa8, the first pass

The same twelve machines, with TLS and with rebalancing on. Seed 5101, 650 s, 2.54 million events, `--batch-timeout 250ms`,
`--clock-error 33ms`. The windows follow the rules above, and the history was checked once. **P1 to P5 passed**, with 102
restarts of 22 tasks. Workers were at 67 to 81% CPU. No machine was replaced: a worker's disk was erased instead.

| Worst delay in seconds, HTTP / topic | Off the path | On the path |
| --- | --- | --- |
| Outside every window | 0.5 / 0.7 | |
| A worker loses power | 0.7 / 0.5 | 1.5 / 1.8 |
| The same, and JVMs that are 20 s old take over | 1.3 / 0.3 | 4.1 / 4.2 |
| A worker is isolated | 1.0 / 0.3 | 3.8 / 3.8 |
| A worker cannot send | 1.0 / 0.3 | 4.2 / 4.4 |
| A worker cannot receive | 1.0 / 0.2 | 4.6 / 4.5 |
| A cut between two workers | 0.7 / 0.3 | 5.7 / 6.0 |
| A cut between a worker and two coordinators | 0.9 / 0.3 | 3.8 / 6.0 |
| A cut between a worker and the brokers | 0.7 / 0.3 | 5.2 / 5.4 |
| A rack loses power silently | 1.4 / 0.8 | 5.4 / 8.3 |
| A coordinator loses power, or is isolated | 0.5 / 0.5 | |
| MinIO loses power | 0.7 / 0.3 | |
| Delay of 40 to 60 ms, or 2% loss, reordering and duplication | 0.9 / 1.0 | |
| The four clock skews of run 4 | 0.6 / 0.5 | |
| Two coordinators are isolated for 8 s | | 7.8 / 7.8 |
| All Braid nodes lose power for 6 s | | 21.8 / 21.0 |
| A broker loses power | | 2.5 / 9.6 |

Run 4's violation is gone because `running` now means current, so the window lasts as long as the catch-up. The outage itself is no
shorter. Kafka again stalled the stock producer after the broker's return, for 39 s in all.
