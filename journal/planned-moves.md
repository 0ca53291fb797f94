# A planned move is a restart on a warm worker

## The problem

A drain or a new worker moves tasks that are healthy. The pause must stay under 300 ms with 30 ms of store
latency, whatever the state's size, and any participant may crash at any step. Three facts limit the design:

- A successor may write, publish and acknowledge nothing before its predecessor is fenced (R6).
- A source serves only a receiver's highest subscription. A successor that subscribed early would displace
  its running predecessor, so it cannot replay ahead as it does after a crash.
- Under load a task checkpoints every second. Whatever a successor has loaded is outdated a second later.

## Options

Only the last one was built. The others were reasoned through.

| Option | Store requests in the pause | Why not |
| --- | --- | --- |
| Start the next epoch early and unfenced, as after a crash | A write and a LIST, plus a whole load if the checkpoint is outdated | It nearly always is. The epoch must not subscribe, and a live session becomes a new kind of unfenced predecessor. |
| The predecessor suspends checkpoints, and the successor loads the last one into memory | A write and a LIST | It saves one GET, but the replay grows for as long as the load takes. It needs one more phase, and a bound on the suspension. |
| Send the state from worker to worker | A write | A second restore path that only planned moves would test. |
| **Warm the target's disk cache. The predecessor checkpoints while it still publishes, then stops.** | A write, a LIST and a GET | |

The chosen design adds no safety rule. The preloader is no epoch and creates no task. The next epoch follows
a report of the stop, as in a restart, and loads after its fence. The stored successor is only a hint, so
cancelling a move at any step is safe. A standby is the same preloader with a longer interval.

**Rebalancing is a flag on the session.** A loop that keeps evening out the counts would also act on a fresh
placement, which prefers racks over totals, and needs thresholds against flapping. A session that joins while
a job runs is marked in the state, gets its share once, and loses the mark.

**The restore budget travels in heartbeats and grants.** Stored shares would cost a write for each change.
The first encoding wrote "no limit" as a 9-byte number, which raised an idle worker's traffic to 2,040 bytes
where `LargeClusterTest` allows 2,000. It now takes one byte.

## Figures

```sh
bin/braid-benchmark freshness --faults drain-worker,drain-worker,drain-worker --store-latency 30ms \
  --rate 100000 --engine-cores 0 --window 20s --steady 6s --seed 5
```

Four workers and 88 tasks, on MinIO behind the proxy. The 32 cores were shared with other work, so the slow
values are mostly scheduling. Seeds 1 to 4 had windows of 12 s. Each run drains three workers, and the second
and third drain go partly to a JVM that has just started. A pause counts from the coordinator's receipt of the
stop until it hears that the next epochs of that handover run. Every run was exact, and no other task restarted.

| Seed | Load average at the end | Source | Partial | Aggregate | Sink | Over 300 ms | Worst event on the path, HTTP | Steady worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 33 | 140 to 186 | 120 to 166 | 127 to 214 | 45 to 60 | 0 of 42 | 232 | 59 |
| 5 | 54 | 175 to 243 | 131 to 209 | 138 to 359 | 52 to 89 | 1 of 48 | 375 | 107 |
| 3 | 87 | 179 to 327 | 139 to 331 | 135 to 363 | 54 to 204 | 3 of 43 | 378 | 188 |
| 2, no warm-up | 67 | 162 to 407 | 134 to 185 | 148 to 241 | 53 to 103 | 3 of 43 | 405 | 107 |
| 1, no warm-up | 85 | 193 to 501 | 146 to 233 | 153 to 339 | 58 to 260 | 7 of 48 | 522 | 119 |

About 120 ms of a pause are the three store requests. The hottest key's worst event in seed 4 took 295 ms. The
state was a few megabytes a task. [performance.md](../docs/performance.md#planned-moves) has one run with 758 MB.

Twenty to thirty tasks take about 15 handovers. A first run of seed 5, with a window of 12 s and a load average
of 104, ended with one task still on the worker. No node had logged an error, and it was repeated with 20 s.

## What failed

- **Open connections were not enough for a source.** On a new JVM it caught up 137 to 205 ms after its restore
  (seed 2), against 20 to 30 ms on a warm one, because decoding was not compiled yet. Rebalancing always moves to
  such a JVM. The preloader now runs the partition's last 100,000 records through a `BatchBuilder` and discards
  the result. In the next run the same step took 53 to 77 ms (seed 3), and in the later ones at most 51 ms.
- **A worker without a lease was handed tasks.** In 6 of the first 12,000 seeds only the planning coordinator
  heard a worker. It looked healthy there, got its share, and was revoked by the majority. Results stayed exact,
  but healthy tasks restarted, which `LocalRecoveryChecker` reported. A worker now reports a preload only under
  a lease.

After both changes 12,000 seeds pass, with about 7,000 accepted drains, 31,000 moves and 5,700 failovers to a
standby or a move's target.

## The pauses above 300 ms

The same command on 12 pinned cores of a busy machine, one run each. The first has windows of 14 s.

| | Longest pause of the first drain | Of the other two | Over 300 ms |
| --- | --- | --- | --- |
| With the S3 client's warm-up ([restore-cpu.md](restore-cpu.md)) | 168 | 322 | 1 of 31 |
| A new worker takes a handover only after its warm-up job | 187 | 255 | 0 of 31 |

The long pauses were in the drains that go partly to a JVM that has just started. Its first handover counted as a real recovery,
and ended the warm-up job. In the logs of a black-box run that happened after 2 or 3 of 24 rounds.

## Not done

- The state write, the LIST and the GET run one after another. If the stop report named the last checkpoint and
  also reached the target, the GET could overlap the write.
- A new worker's share is a count of tasks. Only an overload moves tasks [by their load](load-placement.md).
- A large compaction that ends between the last refresh and the handover is restored lazily.
