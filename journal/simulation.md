# Deterministic simulation

## Problem

A fault test on real processes tries a few interleavings a minute, and cannot repeat one. A model
tries many, but says nothing about the code. The simulation has to run the production classes, be
cheap enough for 100,000 seeds, and notice a single lost or doubled event. It was written from the
interfaces and the promises, apart from the code that it tests.

## Decisions

**Event identity through the real plan.** Counts alone let a lost and a doubled event cancel out. A
random fingerprint per event would detect that, but cannot tell which events a row covers, which the
prefix, superset and `complete_through` checks need. Powers of four in `SUM` columns can, with no
hook in the product. The price is 31 events per column: a key has at most 248 events in a random run
and is then replaced by a new key, which also makes hot keys change.

**Pausing inside a step.** The simple way is to run a step to its end and delay what it sent. That
never lets a step continue with data that arrived during the pause, which is the case that R5 is
about. Real threads with hand-over would do it, at a context switch per event. Instead the paused
thread runs the scheduler from inside its own stack. Pauses nest, so an outer one can last longer
than planned, which is just another fault.

The first version still missed the case: fetches completed on the event loop, so a paused loop never
found new records. The mutant that checks the lease only before the step survived. Fetches now
complete on a thread of their own, as in the Kafka connector.

**P3 and P4 only where they are decidable.** Under a lossy network any worker may rightly be revoked.
So one seed in five has a single fault, whose reach is recorded when it is injected.

**Which keys were split** is not known when a row is checked: a key's hot events may still be on
their way through a partial task. So the prefix check keeps the first gap of each key, and judges it
after convergence, when the owner's slots tell.

**`FencingChecker` looks inside.** A stale lease is visible to clients only if a read falls into it.
Checking R6 directly is what caught the five mutants of R6 and R12 that random seeds caught.

## Bugs found

Seeds refer to the code of that moment. Any change to the code changes the traces.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 170, 387 of the first 1,000 | No convergence within 60 s | The emit limit's stride followed the measured read rate, which waiting at the limit lowers. With a checkpoint round trip above twice the minimum checkpoint interval, a backlog was read at the minimum stride forever. | The stride doubles whenever the source has waited at the limit. |
| 533, 930, 1436 of 1,500 with longer bursts | A coordinator exits: "does not support conditional writes" | A client library that repeats a successful compare-and-swap gets a refusal. The start-up probe took three of those as proof. | After a refusal the probe reads the object, and its content decides. |

Both cost availability. No seed has shown a wrong row, a lost event or a broken lease.

Three more failures were the simulation's own:

- 289, 441, 448, 883: two live replacements of one coordinator registered in the opposite order of
  their starts, and the newer one exited. That is right, so the simulation now restarts the loser.
- 1943: a row with an "unknown event". A pause was injected into a thread that was already paused,
  from inside the producer's append, before the event was recorded.
- 951: with credit for one batch and 4 KB of store memory, each batch waits for a checkpoint. The
  trace showed steady progress of a few offsets a second. That one combination of limits now gets
  600 s to converge. All others keep 60 s, the timeout that found the emit limit's bug.

## Can it fail?

12,000 seeds in a row passed as soon as those were fixed, which says little until the checkers are
known to fail. So 37 mutants each removed a part of one rule (the first version of the catalogue in
[mutations](mutations.md)).

| First attempt, 500 seeds and the scripts for edges, leases and hot keys | Mutants |
| --- | --- |
| Caught by a seed (median: seed 6; the rarest at 399) | 26 |
| Caught only by a script | 4 |
| Not caught | 7 |

The seven were: a checkpoint confirmed without a later grant, no drift margin, a replaced coordinator
that still counts, the lease checked only before the step, a silent receiver that paces its source
(a script that was not in that run catches it), and both rules on when an emit limit binds. Each has
a script now. The exercise also showed that:

- The script for a slow compaction passed with its rule removed, so it did not test it. It now holds
  only the later segments of one compaction, and asserts that checkpoints go on meanwhile.
- The script for a replaced coordinator paused the old process, which then reads the store before it
  grants, so generations never mattered. It now also runs with an old process that never pauses.
- Any corruption excused any failure of that task, which hid a missing fallback from random seeds.
  Now a task may fail only if the corrupt checkpoint was its only one or its second corrupt one, or
  if a running epoch built on it.
- The mutant without R11's grant broke no promise in 500 seeds. A task steps only under its lease,
  and as far as I can tell a valid lease after the PUT already shows that no successor has started.
  The grant adds independence from clocks, so its script checks the rule itself.

## Runs

The machine was shared and at about twice its capacity, so times are rough.

| Code | Seeds | Failed | Time |
| --- | --- | --- | --- |
| `eff1d9b`, before the merge that it was landed with | 1 to 100,000 (910,000 simulated seconds, 1.1 million recoveries) | 0 | 565 s on 12 threads, 68 ms a seed |
| With repeated requests, paged listings and the probe's fix; bursts about seven times as long | 3,000 | 0 | 108 s on 10 threads |

Of the 100,000, 83% split a key, 69% had a sink scan, 67% a backfill, 6.6% restored an emit limit,
1.8% fell back to an older checkpoint, and 1.6% fenced a producer. 756 ended with a task that
corruption had rightly stopped.

The script for a held sink expected the spill to end within 1 s of convergence, and failed when all
scripts got a second of warm-up. With a `spillRowCount` of 2 the scan checks one key for each frame,
so under load it ends after 2.2 s, or 4.1 s if the owner restarts. The script now allows 10 s.

Both changed bounds, this one and the 600 s above, were reviewed apart from their author. Each bounds
only how long a deliberately starved configuration takes, and neither is a promise. The checks of
every row are unchanged.

## Two failures in the second 100,000

On `0104406`, with spilling, bounded hot sets and planned moves, 2 of 100,000 seeds failed. Neither
published a wrong row. `RegressionScheduleTest` has a schedule for each.

- **15031:** a row had not reached the topic after 60 s. The topic still got 10 rows a second, one for
  each commit interval, because only a truncated frame was confirmed at once. Frames of an edge with
  spilled rows are now confirmed at once too.
- **34004:** an owner stopped, because Kafka had deleted records within the reported retention margin.
  The source that reported it held the hot sets at its trim offset. Its successor restored an older
  trim offset, discarded those sets, and needed the block before. The first fix widened the margin only
  while one of the source's own checkpoints had a gap, and the seed still failed, since the successor
  makes the gap. The margin now includes that block until the retained checkpoints have the current
  trim offset's block.

With both fixes, on `fbeeee3`, seeds 1 to 100,000 passed: 961,000 simulated seconds in 382 s on 20 threads.

`SeedRunTest` pinned these two seeds and four others for a while. Any change of the protocol changes a seed's trace, and when the faults were
put back, the two seeds that were tried (21073 and 34004) still passed. All six were replaced by scripted tests that fail with the fault.

## The third 100,000

On `d4ae782`, with windows, job updates and cuts from Kafka, 27 seeds failed. The 500 fixed ones had passed.

| Seeds | Cause |
| --- | --- |
| 7, such as 8527 | The expiry of windows, which could lose rows ([windows.md](windows.md)). |
| 5, such as 667 | A task moved to a worker that was then revoked for its cut from Kafka. |
| 7, such as 21073 | A lookup left its index to a download that had already delivered it. The index had been evicted before the disk write ended, so keys stayed unavailable for good. |
| 8 | Timeouts |

For the third cause I first suspected starvation by readers, then the segment inside the checkpoint object. Printing the
store's counters at each step showed a finished download beside one index read that never ended.

On `f38108c` the last 8 remain: 14307, 16882, 37188, 67017, 73462, 85052, 89487 and 93477. Six have windows and a state budget of
4 KiB, and 37188 has two jobs and one byte of credit. With a longer timeout, as a diagnosis, those seven converged exactly after 90
to 190 simulated seconds. In 89487 an export needs 87 s. [Seeds that converge slowly](convergence.md) explains them.

## After the memory budget

The timeouts above are explained in [convergence.md](convergence.md), and the damage seeds in [repair.md](repair.md).

| Commit | Seeds | Failures |
| --- | --- | --- |
| 3b971f0 | 60,000 | 22 reads of expiring windows waited for a backup, and 4 exceeded the memory check ([store-overhead.md](store-overhead.md)). |
| c4e0c5c | 100,002 from 61000000 | None |
| 30c1971 | 100,000 from 64000000 | 64044627 timed out. |
| 30c1971 | 10,000 from -64010000 | None |

In 64044627 the whole cluster restores at 20 KiB/s, and one owner's download alone takes about 50 of the 60 s. With a longer timeout, as a
diagnosis, it converges exactly. The [cause](convergence.md#the-end-of-a-restore-waited-for-preloads) was a preload's share of that budget.

## After markers and replay tasks

| Commit | Seeds | Failures |
| --- | --- | --- |
| 7c3cee8 | 10,000 from -710000, the first with windows | One double count ([input-truncation.md](input-truncation.md#a-second-truncation-below-an-accepted-gap)) |
| c120b1f | 10,000 from -750000 | None |
| About f3506e7 | 10,000 from -810000 | A double count by a replay task, a silent loss after a `diverged` gap, and an accepted loss that the checker did not know of |
| 3b956fd | 100,000 from 80000000 | 80010189 failed P3. |
| 3b956fd | 10,000 from -80010000 | None |

In 80010189 a partial task was held 4 ms after the job had started on a backlog. The owner withheld a split key until that task's first snapshot,
although a first epoch has no earlier rows to cover. A first epoch now withholds no key, and both ranges passed with that change.

Each wrong answer above occurred in one of 10,000 damage seeds or fewer. Temporary builds that drew mostly truncations and outages of sources reached them
in about one of 500, and also found a [silent loss of an expired row](result-truncation.md#rows-of-windows-that-have-expired). After the fixes, 4,000 such seeds passed.

## The 100,000 seeds from 700000

On aa89f3f7, 22 of them failed, and so did damage seed -3803. No failure was a wrong row, but a seed ends at its first violation.
The times below come from a temporary build with a longer timeout, as a diagnosis.

| Seeds | Issue | Evidence |
| --- | --- | --- |
| -3803, 736892 | [Frames of one row](bugs/smallest-limits-exceed-simulation-checks.md) | Each sink steadily commits about 60 transactions of one row a second. They converge exactly after 122 and 65 s. |
| 701872, 736872, 768362, 781572, 784542, 789967, 791812 | [Memory with the smallest limits](bugs/smallest-limits-exceed-simulation-checks.md) | Only the settings and the checker's message. Each has a state budget of 4 KiB or segments of 256 bytes, and holds mostly pages of rows, lookups or segment metadata. |
| 725609, 733659, 740386 | [All nodes start while the coordinators' clocks are behind](bugs/one-coordinator-clock-behind.md#what-remains) | After a crash of all nodes, most coordinators' clocks are set back 0.06, 2.1 and 0.27 s after the start, and `complete_through` lags by that step. In 733659, network faults fill that time. That no time had been confirmed yet is inferred. |
| 754568 | Probably the same | Only its message. It was analysed separately. |
| 741525, 744399, 751146, 761061, 788505 | New: [an added sink's rows wait for the store](bugs/added-sink-fill-delays-reads-and-rows.md) | Each has a store fault around an update. In four, a fill is still running at the violation. In 744399 none is, so its cause is less certain. |
| 704817, 712437, 761637, 769692 | New: [a fill withholds expiring windows](bugs/added-sink-fill-delays-reads-and-rows.md) | Each read follows an update's restart of the owner, and a held sink, a starved worker or a store outage accompanies it. The windows' expiry times were not checked. |
| 782652 | [Rows wait for a download](#seed-782652) | Its sinks reported only three rows in 60 s. It converges exactly after 77 s. |

### Seed 782652

All disks are erased, and the four owners of two jobs then restore on one worker, each with hundreds of segments of 256 bytes. Each counts as a full segment, which takes
8 units of the worker's fetch window. Simulated latencies vary tenfold, so the window stays near its minimum (a mean of 8.8), and the worker downloads about one segment at a time.
The first job's downloads end at 61.5 s, after a move, and at 74.5 s. Each sink resumes at that moment.

The sinks wait because a lookup for a sink is left to the download once 3% of the state has been fetched ahead of it, which keeps a restore within 1.09 times its runs.
Two temporary builds changed one thing each, from the end of the faults on.

| Build | Commits between 24 and 60 s | Outcome |
| --- | --- | --- |
| Unchanged | 2 | Fails |
| No block's lookup is left to the download | 465 | Fails. The download is as slow as before. |
| A segment takes one unit | 4,754 | Passes. All downloads end by 34 s. |

So this is the README's known issue that a result topic waits for a restore's download. No code was changed.

## The 100,000 seeds from 1000000

On e15ac41c, 19 of them failed, and none by a wrong row.

| Seeds | Issue | Evidence |
| --- | --- | --- |
| 1008747, 1023183, 1036832 | [The smallest frames and segments](bugs/smallest-limits-exceed-simulation-checks.md) | All converge exactly with a longer timeout, as a diagnosis. The last has segments of 256 bytes, and reports a missing event only because the key's reads time out. |
| Nine others | The same, for memory | Only the checker's message. |
| 1032202 | [Coordinators' clocks are behind](bugs/one-coordinator-clock-behind.md#what-remains) | A coordinator's clock is set back by 43.5 s, and `complete_through` lags by as much. |
| 1011324, 1015722, 1051878, 1087512 | [An added sink's rows wait for the store](bugs/added-sink-fill-delays-reads-and-rows.md) | Each has a store fault around an update. |
| 1008867, 1011507 | [A fill withholds expiring windows](bugs/added-sink-fill-delays-reads-and-rows.md) | Each reads an old window within 0.5 s after an update. |

## Seed 7192

On 52108a1e, 60 s after the faults, a read of a window has a `complete_through` that is 72 s old.
That window is sealed but not expired, so its `complete_through` is `window_end` plus the retention, which is correct. The first guess, an outstanding marker, was wrong.

The horizon waits for the owner's backup. The first backups after the recovery copy 79 objects of earlier epochs, 382 kB in all, and verify them
within the restore budget, which is 20 KiB/s in this seed. The periodic backups, one a second for each task, verify older objects again from the same budget.
The owners' backups begin 13 to 19 s after the faults, when the sinks have caught up, and three of the eight are incomplete at the violation.
Two temporary builds changed one thing each. Their task states and faults are the seed's until the faults end.

| Build | From the end of the faults to the end of the run | Outcome |
| --- | --- | --- |
| A timeout of 400 s | 81 s | All checks pass |
| Backups from epoch 3 on are exempt from the budget | 26 s | All checks pass |

So this is a delay of the expiry, with no loss, wrong row or hang. It is not fixed: without the budget, the backups after a loss of all nodes
would read the whole state at an unlimited rate. Giving a backup that a horizon waits for priority over periodic ones was not tried. It is a [known issue](../docs/known-issues.md#crashes-and-hangs), and `ExpiryScheduleTest` has its expected failure.

## Seed 2000001397

It fails with the same trace on 6a166428 and 52108a1e, by the known issue that [a moved task waits for a paused source](bugs/moved-task-waits-for-paused-source.md).
During a drain, the event loop of two sources pauses at 2.95 s for 5.3 s. An owner stops for its handover at 3.10 s, and its successor is still `CATCHING_UP` at 5.9 s,
when a read of its key has been `unavailable` for 2.5 s.

## 5,200 seeds after appends and rescaling

On commits from 52108a1e to 91552c67, 3 of them failed, each by a delay. The ranges were 1,100 seeds each of the ordinary, append and rescale kinds, 700 with Avro,
and 400 each with rescales under damage, overlapping faults and failover bounds. The causes below are inferred from the faults and task states.

| Seeds | Delay and bound | Cause |
| --- | --- | --- |
| 1005000123, 1005000170 | 7.04 s against 7 s, and 5.01 s against 5 s | A cut [flaps with outages below 700 ms](bugs/impaired-workers-keep-tasks.md). |
| 1005000388 | 2.81 s against 2.12 s | The sink of a revoked worker is placed on a starved worker, which [keeps it](bugs/impaired-workers-keep-tasks.md). |

## Seeds after checksums in cursors

None of these failed: 390 seeds with a reused leader epoch, 300 failover seeds from 1007000000, 150 rescale seeds from 3007000000, and 150 damage seeds from -90002000.
Three ranges of damage seeds ended at a time limit, so their counts are unknown. One seed of them failed.

In seed -3007001941, a partial task of a view with a retention loses its checkpoints and its backup after a split. The repair is refused, as [the manual](../docs/rescaling.md) states, and no row is wrong.
`Damage.LOSE_STATE` spares the backup of an owner that seals windows, but not that of such a partial task, so the simulated operator expects a repair. The fault was not changed.

## 49,000 seeds of release 0.6.0

The goal was 100,000. A seed takes about 0.6 s of CPU time, and the cores were shared with CI. Two thirds of the seeds were ordinary ones from 50,000,000 on, and each other kind had 1,000 or 2,000. **33 failed, on 065afdfa, and none of them is fixed.**

| Seeds | Failure | Cause |
| --- | --- | --- |
| -309899918, -309899821, -309899696, -309899359 | **P5:** `complete_through` passes events that the row lacks. | Kafka reuses a leader epoch while the source restarts. The source runs for 0.3 to 1 s before it finds other records and stops. By inference it sends progress meanwhile, so holding that back until its checksum lookups have ended is the fix to try. |
| -309899156 | **P5:** a row lacks offset 4, after a skip from offset 5. | Not diagnosed. The reused epoch was reported as a truncation, so the gap may start too late. |
| 900100014, 900100371, 900100961, and five more Avro seeds | P3 | In these three, a source first needs a schema during an outage of the store. The other five were not examined. |
| 1000100136, 1000100428 | A delay over 5 s, and a healthy worker's revocation | Flapping cuts, by inference. |
| 50042892 | A key is unavailable although its owner has not failed. | Not examined. |
| -4999610, 50019528, 50028812, 400101249, 50039702 | No convergence within 60 s | Each passes with five times the timeout, which was tried only for this diagnosis. The first has 1 byte of credit. In the next two, backups wait for a budget of 20 KiB/s, which `RateLimiter` grants without a queue. That is [fixed](bugs/backup-starves-in-small-budget.md). |
| 400100072, 400100402, 800100747, and nine more | `MemoryChecker` | The first two have [the smallest frames or segments](bugs/smallest-limits-exceed-simulation-checks.md). In the third, simulated reads bypass the reservation of HTTP requests. The others were not examined, and the worst held 1.6 times its limit. |

The first two rows were fixed later: [a missing batch](bugs/missing-batch-releases-its-cursor.md), and [the skip](bugs/skip-starts-after-replaced-records.md).
The 990 seeds that ran with the new checksums had missed the first two rows. Those failed 5 of the 1,000 seeds that restore Kafka.

## Cost

A seed simulates about 9 s. In a profile the event queue is the largest single cost, so there was
little to gain in the checkers.

## Seeds that continue to their totals

A seed now [continues](changed-checks.md#checks-that-an-audit-found-too-weak) after a delay, and as a new job if its own has stopped. About 4,200 new seeds ran while those checks changed, most of them with damage. The cores were shared, so that is far fewer than planned.

| Seeds | Failure | Cause |
| --- | --- | --- |
| -301230002 and six more | **P1, P5** in the new job | [Unnamed replacements](bugs/new-job-omits-replacements-silently.md), fixed |
| -301230021 | Every new job stops. | [An earlier leader epoch](bugs/new-job-stops-at-earlier-leader-epoch.md), fixed |
| -301240002 | **P5** | [Prefetched records](bugs/prefetched-records-advance-complete-through.md), fixed |
| -3001240003, -401250062, -11250027, and 15 more | Various | Errors of the simulation: the two in that list, and what the checkers of a new job inherit or permit |
| 901230115 | P3, with exact totals | An Avro seed. It was not replayed, so the known wait for a new schema is only the likely cause. |
| -3000000029 | `MemoryChecker`, by 2% | [The smallest segments](bugs/smallest-limits-exceed-simulation-checks.md). It failed on one commit, and passes on the next only because its trace has shifted. |

The unexamined seeds of release 0.6.0 still have no cause. Their commit is not in the history, and no other commit has their traces.
