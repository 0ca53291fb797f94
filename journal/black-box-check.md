# The black-box check

The simulation and the product share their authors' assumptions, and the simulation has no real sockets, processes or
Kafka. So this check was written from the promises and the manual alone. The implementation was first opened after the
checker had passed its first runs. [docs/black-box.md](../docs/black-box.md) is its manual.

## What a client is promised

| Claim | Stated in | Covered by |
| --- | --- | --- |
| Every acknowledged event is counted, over HTTP from every worker and in the topic | P1 | `ExactlyOnceChecker` |
| No event is counted twice, and `version` is the number of events | P1, P2 | `ExactlyOnceChecker`, on every row |
| A rejected record is in no view, and once in `rejected_count` | P1, sql.md | `NeverWrongChecker`, `ExactlyOnceChecker` |
| Each later row of a key covers a superset | P2 | `ForwardOnlyChecker` |
| A version never decreases, whichever node is asked, also against the topic | P2 | `ForwardOnlyChecker` |
| Versions strictly increase for a `read_committed` consumer | P2 | `ForwardOnlyChecker` |
| A 200 is at least `min_version` | http.md | `ForwardOnlyChecker` |
| Events off a failed path are published within 2 s of normal | P3 | `IsolationChecker` |
| While a source is down, keys publish the other partitions | P3 | `IsolationChecker`, `source-held` |
| A sink delays only its own result partition | P3 | `IsolationChecker`, `sink-killed` |
| A lost coordinator has no effect | promises.md | `IsolationChecker`, `LocalRecoveryChecker`, `coordinator-lost` |
| Without a majority nothing is published, and the job resumes exactly | promises.md | `majority-lost` |
| Without the store, running tasks keep publishing | promises.md | `IsolationChecker`, `storage-outage` |
| A recovery restarts no other task, and an epoch rises only with a restart | P4, http.md | `LocalRecoveryChecker` |
| A recovery reads only that task's saved state | P4 | `local-recovery` |
| A row is the exact aggregate of acknowledged events, never of aborted or open transactions | P5, kafka.md | `NeverWrongChecker` |
| An unsplit key's row is a prefix of each partition | P5 | `NeverWrongChecker` |
| A recovering key is unavailable, never zero or absent | P5 | `NeverWrongChecker` |
| A key without events is absent | http.md | `NeverWrongChecker`: any row of it covers an unsent event |
| Every event acknowledged before `complete_through` is included | P5 | `NeverWrongChecker` |
| `complete_through` is within 2 s on a healthy cluster, also with idle or added partitions | the HTTP interface | `IsolationChecker`, `partitions-added` |
| A batch is in request order, and one unavailable key does not fail the others | http.md | `NeverWrongChecker` (invalid replies), `IsolationChecker` |
| A 503 has `Retry-After`. A running job is never "not found". Keys are percent-encoded. | http.md | `NeverWrongChecker` (invalid replies) |
| A result record has the key's UTF-8, in the default partitioner's partition | sql.md, architecture.md | `NeverWrongChecker` (invalid replies) |
| Data directories may be deleted, and nodes start in any order | cli.md | `erase-*` and `kill-all`, with all checkers |
| Broker restarts and leader changes only delay a job | kafka.md | `*-kafka-leader`, with all checkers |
| A task that fails in a backlog is readable before the backlog ends | R7 | `backlog` |
| Deleted offsets, a recreated or compacted input, and added result partitions stop the tasks concerned with the cause | promises.md | One scenario each |
| A task falls back from a corrupt checkpoint | promises.md | `checkpoint-corrupt` |
| A truncated partition, a recreated result topic, a store without conditional writes | promises.md | Not covered |
| Clock drift and jumps | promises.md | Only with `record` on machines whose clocks are changed |
| A cancelled job resumes with exact counts | cli.md | `cancel-job`, with all checkers |
| Every promise holds in a rolling restart, only the stopping worker's tasks move, and it exits with 143 | operations.md | `rolling-restart`, `terminate-worker` |
| An event within the retention is in each of its windows. A later one is there or in `expired_count`, once. | P1, windows.md | `WindowChecker` |
| A window is kept for its retention, despite bad timestamps and wrong clocks, and then answers only `expired` | windows.md | `WindowChecker` |
| An expired window's last row is in the result topic | windows.md | `WindowChecker`, but not that it was there before the expiry |
| The last windows are consecutive and newest first. A window's key is as documented in paths, batches and topics. | windows.md | `NeverWrongChecker` (invalid replies) |
| An export has each existing key once, as a read would give it, and its cursor is valid on every node through failures | http.md | `--features export` |
| An added view counts what a new job would, and restarts no task | jobs.md | `--features added-view` |
| An added sink writes every row with rising versions, and restarts the owners as a planned move does | jobs.md | `--features added-sink` |
| A rebuild keeps every promise, and restarts no other task | operations.md | `tasks-rebuilt` |
| Tasks leave workers that are cut off from the others or from Kafka, or that have a slow network. Cut-off workers refuse reads. | promises.md, coordination.md | `workers-cut-off`, `group-cut`. The goals of 5 s and 15 s are printed, and not asserted. |
| No healthy worker is revoked | P4 | `LocalRecoveryChecker`, if the worker has tasks |
| A recovery waits at most 2 s for a source or partial task that is down, except for split keys | promises.md | Only its safety. A recovering task's events are on a failed path, so only the simulation bounds them. |
| A starved worker is relieved, and a copied store's sinks stop | promises.md, kafka.md | Not covered |
| A used result topic and a changed view are refused | jobs.md | Tried by hand only |
| `start_from`, accepted gaps, a recreated result topic's repair, the space that expiry frees | jobs.md, operations.md, storage.md | Not covered |
| TLS and tokens | security.md | Used on real machines. Refusals are not covered. |
| The limits, the SQL dialect, the `Origin` check | cli.md, http.md, sql.md | Not covered |

## How a row names its events

| Option | Why not, or why |
| --- | --- |
| Compare final counts | A lost and a doubled event cancel out, and no intermediate row is checked. |
| A count and a checksum for each partition | It decides an unsplit key, whose row is a prefix. A split key's row is a union of several prefixes that depend on the product's sampling, so the checker would have had to copy the routing. |
| A base-4 digit for each event | Exact, but a 64-bit column holds 31 events. |
| One bit for each event, and `version` | Chosen. A sum of powers of two has as many bits as terms only if no term repeats, so one bit is as exact as a digit. 48 columns hold 2,976 events of a key. |

A key is therefore short-lived, which suits hot keys: one is hot for several blocks of offsets, cools, and is replaced.
Events in bulk, for backlogs and bursts, have only a count and a checksum of random amounts, which are compared at the
end.

Rows are stored as ranges of indexes. At first aborted and invalid events took their indexes in sequence, which cut each
row into up to a hundred ranges: a run of 230 s left 634 MB. They now take indexes from the top.

## Network cuts

Network namespaces cut at the IP level, but need privileges that a build should not ask for. Proxies need none. All nodes
share the advertised addresses, so a proxy finds its client's process through `/proc`. A cut holds bytes back instead of
dropping them, because TCP would retransmit. Its effect is that old messages arrive after the repair.

## Overload or violation

The machine had 32 cores and a load average of 35 to 325, mostly from other work. A starved worker can miss its lease,
and a starved reader sees events late, so P3 and P4 have their own exit code. Each of their examples carries evidence of
overload, which never turns a failure into a pass.

I first took the lateness of a 10 ms timer as that evidence. That was a wrong guess: at a load of 200 it showed no delay
of 50 ms, presumably because the scheduler favours a thread that mostly sleeps. The load average is now recorded too.

## Can it fail?

Unit tests alter a correct history in one way each. Two faults were also put into the product, by a class in front of
the class path, and each was found by a run of 30 s with seed 6:

| Change | Faults | Found |
| --- | --- | --- |
| `TaskHost` ignores the lease's expiry (R5) | `pause-worker`, `isolate-worker` | 863 stale reads, 96 rows that were no superset, 7 keys absent after a row |
| `Barrier` does not wait for the heads (R7) | `kill-worker`, `restart-task` | 13 stale reads, 115 rows that were no superset, 2 versions in the topic that did not rise |

## Random runs

These are all runs, in order. No run of the unchanged product violated P1, P2, P4 or P5. The list of faults grew
meanwhile, so a seed gives another sequence today. Bursts came with seed 4, cancellation with seed 7, and planned moves
with seed 8.

| Seed | Faults for | Sequences, brokers | Tracked events | Load | P3 |
| --- | --- | --- | --- | --- | --- |
| 1 | 20 s | 1, 1 | 126,104 | 55 | Pass |
| 2 | 230 s | 1, 3 | 914,448 | 50 | Pass |
| 3 | 150 s | 3, 1 | 612,967 | 60 | **Fail**: an error of the check (1) |
| 4 | 200 s | 3, 3 | 823,044 | 90 to 190 | **Fail**: overload of Kafka (2) |
| 5 | 200 s | 2, 1 | 832,906 | 90 to 190 | Pass |
| 6, with the changed `Barrier` | 30 s | 1, 1 | not noted | 200 | **Fail**: a cold worker (3) |
| 7, with cancellations | 100 s | 2, 1 | 426,138 | 150 to 325 | Pass |
| `record` on `braid cluster up` | one kill | 1, 1 | 109,797 | 110 to 180 | Pass. Without the fault file, P3 and P4 fail, as they must. |
| `BlackBoxIT` | 4 faults | 1, 1 | not noted | about 100 | Not asserted. The test passed in 57 s. |
| The same on two shared cores | 4 faults | 1, 1 | 71,674 | 75 | **Fail**: overload of the recorder (4). It took 97 s. |
| 8 | 200 s | 1, 1 | 828,171 | 35 to 80 | Pass |
| 9, with standbys | 150 s | 2, 1 | 620,014 | 50 to 80 | Pass, but too leniently (5) |
| 6, twice | 30 s | 1, 1 | 144,260 in the second | 70 | Pass, the first narrowly (3) |
| 10 | 240 s | 1, 3 | 969,470 | 35 to 75 | **Fail**: `complete_through` was 2.25 s old (6) |
| 11, with standbys | 200 s | 3, 3 | 929,003 | 35 to 75 | Pass |
| 12, with 5 workers and 6 partitions | 220 s | 2, 1 | 1,320,840 | 75 | Pass |

1. One sequence killed a coordinator while another had cut off a second one. Each fault was recorded as harmless, but
   together they took the majority, and Braid rightly stopped. Such overlaps are now recorded as a lost majority.
2. 760 events took 2.0 to 2.7 s to the topic, and under 1.5 s over HTTP. In the ten seconds that I examined, the
   slowest plain write of each second took 260 to 470 ms, and all four result partitions kept committing.
3. A worker had been restarted and had never run a task. It then got half of all tasks. Readers that asked *it* for
   healthy keys saw them up to 4.5 s late at a load of 200. With the unchanged product at a load of 70 it was 1.9 s and
   0.7 s. Thread dumps of the last run showed its event loops loading classes and replaying records for about 0.3 s of
   CPU time each, and those loops also serve HTTP. This is the product's narrowest margin for P3, and it is not fixed.
   A worker could run a small job on itself before it joins.
4. Rows of all four result partitions arrived together, 1 to 3.5 s apart, from before the first fault on. That points
   to the recorder's single consumer, whose code was not compiled yet.
5. Each coordinator reports a planned move with its own time, so the recorder entered it up to three times and excused
   the task for too long. Reports within a second of each other now count as one.
6. All nodes had been killed. For 0.4 s after the last task was `running` again, `complete_through` was 2.0 to 2.25 s
   old, and 0.6 s later it was normal. It was true throughout. A task publishes when it has reached the heads that it
   asked for, and still has the later events to read. The check is unchanged, so it can fail like this again: `running`
   does not yet mean current.

## Scenarios

Delays are the worst event's, over HTTP and in the topic, and include the readers' polling. Without a fault they were
about 220 to 480 ms, except in `sink-killed`, with 0.7 s and 1.5 s. The load was 45 to 325.

| Scenario | Result | Figure |
| --- | --- | --- |
| `paused-worker` | Pass | On the path 2.3 s and 2.4 s, off it 391 ms and 334 ms. The worker answered for 165 keys that were requested during the pause, none with a stale row. |
| `source-held` | Pass | 664 keys advanced. Off the path 222 ms and 220 ms. |
| `partial-held` | Pass | The hot key advanced 38 times in 8 s. Off the path 421 ms and 208 ms. |
| `local-recovery` | Pass | Each recovery read one of about 20 objects, its own. |
| `checkpoint-corrupt` | Pass | Exact after three fallbacks. |
| `sink-killed`, first version | **Fail** | For 60 s, pausing the worker never caught a transaction open, so the scenario did not test its case. It now pauses the broker first. |
| `sink-killed` | Pass | 14,122 rows reached the topic while the transaction was open. Off the path 649 ms and 1.1 s. |
| `coordinator-lost` | Pass | 314 ms and 436 ms, against 268 ms and 316 ms without a fault. No restart. |
| `majority-lost` | Pass | No row in 15 s. All tasks ran 146 ms after the coordinators served HTTP again. |
| `storage-outage` | Pass | 320 ms and 351 ms during the two minutes. |
| `backlog` | Pass | Readable after 285 ms, and after 2.2 s together with a source. The backlog took 30 s. |
| `partitions-added` | Pass | New sources after 212 ms. `complete_through` was at most 765 ms old. |
| `offsets-deleted`, `input-recreated` | Pass | The sources stopped with the cause once the held one had restarted. |
| `input-compacted`, `result-partitions-added` | Pass | Stopped with the cause after 3.6 s and 0.7 s. |

After planned moves had been added to the product, six scenarios ran again and passed: `paused-worker` (2.3 s and 2.5 s
on the path), `sink-killed`, `majority-lost` (669 ms), `backlog` (265 ms and 2.1 s), `partitions-added` (635 ms) and
`checkpoint-corrupt`, whose three fallbacks the workers' logs confirmed.

When a Kafka leader was killed or paused (seeds 2 and 10), the worst event took 9 to 14 s to the topic.

One reply misled without breaking a promise. While a coordinator was cut off, the task list showed the running tasks of
healthy workers as `pending`, which the manual defines as having no worker. It now shows them as `unknown`.

## After the last fixes

All 15 scenarios passed on `4b5dc4a`. On `fbeeee3`, `run --seed 101` passed P1 to P5, with 106 task restarts.

## S3, large state, disks, racks and moves

Four scenarios and `run --s3` were added by someone who had written neither the engine nor the check. All ran on a shared
machine, at a load of 25 to 50 on 32 cores. The first, `large-state`, failed three times, and its workload and heap were not changed.

| Attempt | Failure | Cause and fix |
| --- | --- | --- |
| 1 | All three workers ran out of heap about 15 s into the load. | At 75% of the budget every store checkpointed, and copied its changed rows outside the budget. With 400-byte rows that doubles the state. `MemoryBudgetTest` had sampled just before and after the copy. It now sees it, and failed at 119% of the budget. Changed rows now count twice. |
| 2 | They ran out of heap after the loss of all nodes. | My guess was unconfirmed rows, since each edge could pin 65,536 whatever the budget. That was a defect (`OutageTest` now shows it), but not the cause. |
| 3 | The same | Metrics showed at most 8,000 unconfirmed rows, and both budgets kept. The heap ran out as the sources began to refill their buffers. The budgets were 65% of the heap, and the rest needed more than 35% of 256 MiB. They now apply to the heap less 128 MiB. I did not take a heap dump, so how that rest divides is not known. |

Then every checker passed, in one run each. Times are until 4,000 cold keys were current.

| Run | Figures |
| --- | --- |
| `run --s3 --seed 311` | Off-path events took at most 0.5 s. |
| `large-state` | 99 MB of 480 MB of rows in memory. 0.2 s without a fault, 1.0 s after the loss of a worker, 3.0 s after that of all nodes. |
| `disk-faults` | 0.8 s with damaged disks, 1.3 s restored to a full one, 2.4 s after a start on corrupt ones. |
| `racks-lost` | **67 s**, as long as the download at the scenario's 1 MB/s. Events on the path took at most 1.7 s over HTTP, but up to 30 s in the topic. Off the path: 0.5 s. |
| `workers-added-and-drained` | At most 0.25 s. No event took over 0.3 s. |

The faults of `large-state` and `disk-faults` first followed each other within 3 s, so one could excuse another's delay. They are now 6 s apart, and both
scenarios passed again that way, with off-path events within 0.5 s.

## All scenarios at 94deaa8

Seed 4101 ran on 20 shared cores, at a load of 50 to 400. Seed 4102 ran on otherwise idle virtual machines with 6 or 8 cores,
one scenario at a time on each. No result was wrong. 17 and 18 of the 19 scenarios passed every checker.

| Scenario | Shared machine | Idle machine | Whose failure |
| --- | --- | --- | --- |
| `backlog`, an owner and a source restart | **11.8 s**, while the backlog went from 0 to 49% | 9.2 s, from 13 to 45% | The product's. It was 2.1 s above, and the share of the backlog hardly depends on the machine. |
| `workers-added-and-drained` | Pass | **P3**: 17 events took up to 2.2 s through one worker | In part the product's. The load of cold keys saturated all 6 cores, and that worker ran its warm-up at the same time. |
| `racks-lost` | **P3**: 2 events | Pass, with 1.8 s off the path | Not decided. The margin is narrow on an idle machine too. |

## Updates and exports

The clients were written from docs/jobs.md and docs/http.md. An export needs no checker of its own: each row is a read, and each
omitted key is a read of its absence. An added view or sink is checked as a copy of the main view. The first two short runs found:

| Commit | Finding |
| --- | --- |
| e69c2b5 | The sources of an added view crashed at each start. |
| 24ab530 | After an update had been confirmed, workers answered 404 for its view. |
| 24ab530 | An added sink restarted healthy owners while a partial task was held, so their keys were 4.6 s late (P3). Those restarts were not listed in `recoveries`. |

`LocalRecoveryChecker` took the step from epoch 0 to 1 for a restart. That is the first start of an added task, and is now allowed.

## Windows and rebuilds

Each window counts as a key, so the checkers of P2 and P5 apply to it. Only P1 needed new rules, because a late event has two right outcomes.
Its bit is either in the window's last row or not, and `expired_count` must equal the number of missing bits.

| Commit | Run | Result |
| --- | --- | --- |
| 52c3100 | Seed 4201 and `rolling-restart`, with windows | Pass |
| b5b4d66 | `tasks-rebuilt`, with windows | **Wrong count.** The rebuilt owner counted the events of its expired windows again: `expired_count` ended at 54,560, not 13,707. P3 failed too, at a load of 7 to 10 for each core. |
| b5b4d66 | Seeds 4203 and 4204, all features | Every row was right. **P3 failed** at a load of over 100, with up to 20 s outside the faults. **The bulk check failed.** |
| b5b4d66 | Seeds 4205 and 4206, all features | Every row was right. **P4 failed** 4 times in the first, and **P3** for 70 events in the second. |

The bulk check needed 500 consecutive replies within 100 ms each, and reported anything else as an inexact count. The brokers' kept logs
showed all 500 keys exact in all three result topics. It now retries each key by itself, within the same two minutes, and prints the reply that differs.

## Review of changed tests

| Test | As strict as before? |
| --- | --- |
| `JobFileErrorTest` | Cases were replaced where the dialect grew. A sum of 100,000 terms was no longer tested, and is again. |
| `FrameTest` | It had come to refuse only an older version. It now refuses a newer one too. |
| `TransportTest`, `DashboardIT`, `MemoryBudgetTest` | Stricter: with TLS too, an exact number for a pattern, one more sample at the peak. The dashboard test no longer pins the buffer budget itself. |
| `WorkerFailureTest` | Yes. Both times moved by the 2 s by which the detection became faster, so it covers the same part of the back-off. |
| `LazyRestoreTest` | Yes. A real download competes where a reservation did, and the loaded keys are checked before and after memory shrinks. |
| `KafkaStalls` | No, by design: for 60 s after a broker's fault, a stall of one partition excuses all. Its evidence is independent of Braid, and restarts are no longer excused. |
| `--batch-timeout` | Yes. Waiting counts toward the unchanged limit, and a second reader keeps the number of samples. |
| The simulation's 600 s to converge, for windows with the smallest credit and 64 KiB of memory | It applies only to a new workload. |
| `LeakCheck` corrects all clocks first | No. The old check was wrong, since it made event times and wall clocks ahead at once, which R13 does not cover. But the correction removed the valid half too: windows that expire while a worker's clock is ahead. The check now leaves such clocks alone, and waits until its events' times are true. |
| `MainJobIT`'s bad amount belongs to a payment | Yes. It still expects three rejections with their offsets, and exact totals, across a restart. No view reads a cart's amount, so that record now counts, which `failureBehindAFilterRejectsNothing` checks for a failed expression. |
| `TopicChangeTest` holds `listOffsets` | Yes for the backfill: the assertion is the same, and only the hold lets the backfill see the reused offsets first. The original schedule was lost, though. It is a test of its own again, with the monitor's message. |
| The black box resumes with the stored additions (f91713b, 2a7358f) | No. It asked Braid which updates to expect, so a job that had lost a confirmed update would have resumed without complaint. The resumption now includes every update that got a 200. |

## Scenarios at f38108c

One run each. The findings on updates have fixes, of which only the first was confirmed under faults. A run on 20 machines and a
local random run were both stopped before they had a verdict.

| Scenarios | Result |
| --- | --- |
| `paused-worker`, `checkpoint-corrupt`, `sink-killed`, `backlog` (4.0 s) | Pass, on idle virtual machines |
| `disk-faults` | Pass |
| `racks-lost`, `workers-added-and-drained`, `large-state` | **P3 fails.** P1, P2, P4 and P5 pass. |

The last four ran with seed 7301, side by side on 6 cores each. The cause of the failures is not known.

## The workload stopped splitting keys

Once a key needed 15% of a partition to be split ([cold-split-keys.md](cold-split-keys.md)), the workload's hot keys, with 5% and
10%, were no longer split. Every checker still passed. Only a figure in the report showed it: 2,643 unsplit keys and no split one.
The key of the bursts has 25%, but it is checked only in the end.

Each hot key now has 20%, and `BlackBoxIT` fails without a split key. Its run then had 16 split keys, and 177 rows that are no
prefix. More aggregate tasks would lower the threshold too, but 5% takes over 40 of them.

Two exemptions of the simulation were wider than their causes. A restart for a missing object was permitted in every damage seed, and
one for a lost local segment on any disk that had ever had a fault. Either could have hidden a wrong deletion. Both now apply only to
the objects and files that a fault has hit.

## Random runs with all features

All ran on 8 cores of an overloaded machine. Only the third had split keys.

| Commit | Options | Result |
| --- | --- | --- |
| 32a0db7 | `--seed 480113` | P1 to P5 pass, with 966,246 events and 22 faults. |
| cfd3b0c | `--seed 902277 --s3 --overlap 2` | **P3 fails**, with off-path delays of up to 6.3 s. P1, P2, P4 and P5 pass, with 998,021 events. |
| b316bf7, with the new workload | `--seed 771905` | **P3 fails** for 6 reads, with up to 2.17 s, at a load of 13 for each core. The worker in the examples was still warming up. P1, P2, P4 and P5 pass, with 963,047 events and 221 split keys. |

In the second run the store was paused 0.3 s after a coordinator had restarted, and a second coordinator was then paused for 1.6 s.
Neither grants a lease before it has read the store. The third was killed just before the store returned, so there was no majority
for 8 s. The checker excused only 0.2 s and its usual margin.

## Markers, replay tasks and fence notices together

Reading these side by side gave two schedules, and the simulation a third. Each failed as a script before its fix.

| Schedule | Result | Entry |
| --- | --- | --- |
| A partition is added between an owner's revocation and its fence notice. | A key with a row became absent. | [Silent workers](silent-workers.md#the-second-write) |
| A partition is truncated while its source's restore is stuck. | The repair counted events twice. | [Replay tasks](replay-tasks.md#two-faults-of-a-replay-without-the-sources-checkpoint) |
| An owner's objects are deleted while the source's restore is stuck. | The owner started from zero. | The same |

A fourth suspicion was wrong: a split key does not regress when its owner and partial tasks restart in turn beside an early successor that is stuck.

## Second review of changed tests

No checker of the black box has changed since da05373.

| Change | As strict as before? |
| --- | --- |
| Brokers and the recorder run without C2. | The limits and the workload are the same, but the environment is easier, since the nodes get more of the machine. So a pass does not show that an earlier failure of P3 was fixed. A slower broker also raises the median that P3's limit adds to. The machine still reached a load of 4.9 for each core. |
| `group-cut` is a new default fault. | It adds a case, but changes the sequence of every seed. To repeat an earlier seed, pass the other 22 faults to `--faults` in the order of `FaultKind`. With the default of 4 workers, its group has only one. |
| The job resumes with every confirmed update. | Stricter. It has now run, with `cancel-job`. |
| `slotWithLostEventsTakesARowOfALowerVersion` holds fetches, and splits one more event. | Yes. Both restore the state that it was written for, and it catches `r9-slot-keeps-lost-events`. |
| `TestWorker` reports the stop of a failed or held epoch that is withdrawn. | Yes. `TaskRunner` does so too, and `r7-replay-outlives-a-cancellation` shows that the wait for that report is tested. |
| `SimulatedKafka.applyRetention` takes the loop's oldest open connection. | Yes. It still deletes the source's whole reported margin. |
| A rejoined worker takes an equal part of the next failure's tasks, and no longer a whole share (`WorkerFailureTest`). | Yes, for the new placement. The time limit is the same, and the count now has an upper bound too. |
| `NetworkCutTest` replaces `workerWithTheMostBrokenLinksIsMovedOnceWithinTheBackoff`. | Stricter in time and in the set of revoked workers. The back-off is gone by design. It no longer counts the restarted tasks, which `NetworkCutIT` checks as P4. |

One weakness is older, but now matters more. P3 and P4 excuse every planned move that Braid itself reports, and `run` rebalances after 5 s. With
`--overlap 2`, seed 902277 had no sample outside the faults, and seed 640219 had 1,062 restarts of its 60 tasks. Needless moves would pass.

## Runs after the faster failover

These are all 37 runs of that check, one at a time on idle virtual machines with 8 cores. P1, P2, P4 and P5 passed in each, and P3 in 35.
Random runs had all features, except that 127764 had no `export`. The earlier seeds ran without `group-cut`, so with their original sequences.

| Commit | Runs | P3 |
| --- | --- | --- |
| 38259153 | 553901 | **Fails** for 271 events over HTTP, with up to 3.9 s (1, 2) |
| 38259153 | 902277 `--s3 --overlap 2` | **Fails**: `complete_through` was up to 3.0 s old (3) |
| 38259153 | 127764 `--overlap 2`, 771905, 640219 `--s3 --overlap 3`, 285533 `--overlap 2 --workers 5` | Pass |
| 38259153 | Seed 8101: `workers-cut-off`, `source-held`, `partial-held`, `paused-worker`, `tasks-rebuilt`, `majority-lost`, `rolling-restart`, `sink-killed`, `backlog` | Pass |
| c0b32fbc | Seed 7301: `racks-lost`, `workers-added-and-drained`, `large-state`, `disk-faults` | Pass |
| 3b956fd9 | 553901, 127764 `--overlap 2`, 918346 `--s3 --overlap 2`, 430877 `--workers 5` | Pass |
| 3b956fd9 | Seed 7301: all scenarios above but `disk-faults` | Pass |
| 79144241 | 338471 `--s3`, 756102 `--overlap 2 --workers 5` | Pass |

1. A healthy worker was still in quarantine when another was isolated. It took itself for cut off, and refused all reads for 2.2 s. 036b7422 fixed that.
2. A worker got 12 tasks about 5 s after its start. Its warm-up had completed no recovery on the saturated machine. For about 3 s, most polls through it
   took 450 to 750 ms, and were unavailable for nearly all keys, other workers' too. This is not fixed, and the later pass was on another machine.
   The 3.9 s occurred during a third fault, `drain-worker`, which was not analysed.
3. This is the schedule of the earlier run of that seed. The paused coordinator now resumes without the store, so the majority was missing for 2.8 s and not 8 s.

The following figures are from 3b956fd9. Each is the worst event on a failed path, unless it says otherwise.

| Fault | Over HTTP | In the topic |
| --- | --- | --- |
| Two of five workers are cut off. | 2.4 s | 2.3 s |
| A worker loses Kafka, and 3 s after its repair one gets 200 ms of delay. Their tasks ran elsewhere after 2.4 and 4.8 s. | 4.3 s | 4.0 s |
| `paused-worker` | 1.5 s | 1.5 s |
| `racks-lost`, at 1 MB/s | 1.2 s | **38 s**, and 42 s on c0b32fbc |
| `backlog`, until the key is readable after its owner and a source restart | **6.5 s**, and 2.8 s on 38259153 | |

## Runs with a CPU record

These are all runs of the earlier failures at a quarter of the default rate (`--rate 1000`), with unchanged bursts. Each had its own cores on a shared machine, whose
counters in `/proc/stat` were read every second. No time was stolen. A second is *saturated* if the cores were at least 90% busy. Scenarios had seed 7301, and
random runs had no `group-cut`. A pass at this load does not explain the earlier failure.

| Run | Cores | Busy | Saturated seconds | Worst event off the paths, HTTP / topic | Result |
| --- | --- | --- | --- | --- | --- |
| `tasks-rebuilt` with windows | 4 | 86% | 107 of 187 | 0.5 / 0.8 s | Pass |
| `large-state` | 8 | 48% | 8 of 153 | 0.4 / 0.8 s | Pass |
| `racks-lost` | 8 | 50% | 4 of 179 | 0.5 / 0.5 s | Pass |
| `workers-added-and-drained` | 8 | 51% | 6 of 122 | 0.3 / 0.3 s | Pass |
| 127764 `--overlap 2`, without `export` | 8 | 69% | 79 of 299 | 0.5 / 0.7 s | Pass |
| 553901 | 8 | 74% | 74 of 302 | 1.1 / 1.6 s | **P3 fails:** `complete_through` was up to 11.8 s old. |
| 4205 | 8 | 73% | 40 of 301 | 0.8 / 1.0 s | **P3 fails:** it was up to 2.5 s old. |

The first ran on 4cdc9ef3, the next three with an early version of the [fix of read timeouts](bugs/read-times-out-in-own-inbox.md), and the seeds with its last.
Short builds at a low priority, which the figures omit, overlapped the third, the fourth and the last two. Seeds 338471, 902277, 771905 and 4206 were not repeated.

All examples in the two failed reports directly follow a loss of all nodes, which is a [known issue](../README.md#known-issues). With all priorities included, the cores were then over 95%
busy in the first run, and 95% in the second. All other checkers passed.

## P3 in CI

`BlackBoxIT` shares its machine with other tests, so it cannot assert P3. `scenario short-outages --rate 500` is short enough for a stage of its own. It passed six
of six runs on 4 cores, in 56 to 60 s. Their worst events off the paths took 388 to 424 ms, against a limit of over 2,000 ms, and `complete_through` was at most 424 to 592 ms old.
With sources changed to wait for a silent owner, it failed with 3.1 s.
