# Seeds that converge slowly

## Problem

A healed simulated cluster has 60 s to converge. On `f38108c` eight of 100,000 seeds missed that, and on `429d5d3` about one in 1,800.
None published a wrong row. Nearly all have windows, which turn a few hundred keys into thousands of rows, and several of the smallest
limits together.

To see the tail, a scratch build printed each convergence time and ran only the heaviest workloads: the highest event rate, the most
bursts, and at least two windows for each event. That is about one seed in 230. The earlier seeds were replayed on later code, which keeps
a seed's limits and workload but not its trace.

## Needless waits

| Seeds | Cause | Fix | In `ConvergenceScheduleTest` |
| --- | --- | --- | --- |
| 7005742, 14307, 37188, 67017, 73462, 85052 | A full store withheld credit, although it still took 16 KiB of frames. So each window of credit waited for a checkpoint, and each checkpoint for the next heartbeat (R11): 6.6 windows a second. | Credit stops only once a frame is refused, and is renewed as soon as the store has room. | 145 checkpoints before, 9 after |
| The same, and 7004827, 16882, 93477 | A full store took no frame of a partial task, even of one row. | Both inputs have an `InputAllowance` of 8 KiB. | 128 checkpoints before, 9 after |
| 7004827, 16882, 73462, 89487, 93477 | With a `spillRowCount` below 4, a round of the scan for spilled rows, or of a fill, was one row. Each row paid for its lookups and a transaction in turn: 30 rows a second. | A round has at least 32 rows. With the default limits it mostly has thousands. | 555 transactions before, 16 after |
| -7000384, -8117459 | A rebuild and an ordinary recovery share one Kafka reader. Whenever the recovery waited for credit, the rebuild moved the reader back, and the recovery then fetched its way forward again: 3 records a second. | The rebuild also yields while the recovery's credit is on its way, for at most 500 ms a piece. | No recovery within 60 s before, 812 fetches after |
| -8323865, -8327177 | A live receiver fell behind after each batch, and in between a rebuild moved the reader back. The reader then fetched and discarded all records up to that receiver: 1 to 10 records a second. | The reader seeks when it changes from a rebuild to a later offset. Applied from second 25 on, that alone passes both seeds. | 1,697 fetches before, 63 after |
| 8327372 | A scan for spilled rows waits for the restore's download. One worker restored 900 KB with a budget of 18 KiB/s, while two others took their shares of it to preload the same tasks. | A preload counts a sixteenth of its bytes. Applied from the cluster's restart on, that took the seed from 66 s to 49 s. | 2 GETs of the restore for 8 of the preload before, over 3 for 1 after |
| 9145787, 9202297 | Once the input was silent, each remaining step of the expiry (R13) waited for the permitted lag of 10 s again. | The lag starts again only if the announcement has risen too. | No script. The seeds took 38 and 40 s before, and 20 and 22 s after. |

With only the backfill's fix applied to `f62751a`, -7000384 passes. The first two fixes took the slowest of 800 seeds with windows from
313 s to under 12 s, so the timeout of 600 s for the smallest credit and memory is gone.

### The end of a restore waited for preloads

Seed 64044627 looked like a limit of its 20 KiB/s. But its owners had 713 KB to download, which takes 39 s at 90% of that, and they took 57 s.
Shares were proportional to the bytes left, so a restore's share fell as it advanced. From second 40 of the restore on, a standby's preload got
more than half of the budget, and the last 2.6 KB took 7 s. Shares now follow the size of the whole download. Applied from the cluster's restart on, that ends
the restore after 44 s, and the seed passes with its 60 s. In `RestoreBudgetTest`, a preload delayed a restore by 52% before, and by under 10% after.

The first suspect was the 10,000 fetches of 1,900 evicted indexes in that restore. They cost requests, but do not count against the budget.

## What the limits force

Three costs remain that are round trips and no waits. For these the check was wrong, since its limit ignored the amount of work.

- **Frames of one byte** hold one row, and an edge has one unconfirmed frame. A transaction is three round trips to Kafka, 13 ms on
  average, so 60 s allow about 4,500 rows. In 16882 a sink committed back to back for 97 s. Such a scenario now gets 24 ms, Kafka's
  longest time, for each transaction that its busiest sink task has committed. A stalled sink earns nothing, and still fails after 60 s.
- **Segments of 256 bytes** hold a few rows, and a scan or compaction reads one at a time, at up to 60 ms each. In 8107432 one epoch
  wrote 2,000 of them. Such a scenario gets one round trip for each segment of its largest task.
- **The export client** of 89487 pauses for 100 ms on average after each page, and a page ends with a segment. Its pauses after pages
  with rows no longer count toward its 60 s.

All other scenarios keep exactly 60 s, and none gets more than 600 s. The first two extensions were [later removed](changed-checks.md#restored-checks).

In 8215532, 8231597 and 9192067 the last windows never expired. The simulation advances event time with five records for each
partition, and in runs with an upgrade it made some of those invalid.

## Wrong guesses and other options

- For -7000384 the first suspect was the 500 ms for which a piece stays pinned. The trace had no pause, only 30 fetches for each frame.
- An early heartbeat after each checkpoint of a full store would also have helped. It adds load on the coordinators exactly under
  overload, and was not needed.
- Longer rounds made most scans end in one round, so seed 6 no longer caught `r10-spill-advances-to-the-last-confirmation`. A script does.
- With 16 KiB for each of the two inputs, a worker with 14 tasks exceeded the memory check's limit in seed 9000337.
