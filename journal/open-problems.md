# Open problems

This page lists every known fault and unexplained failure until it is fixed.

## Decoding

- The job's `rejected_count` and `unmatched_count` omit what only views of a later update have counted, because their sources read the
  topic separately. `view_rejections` and `added_views` have those records.
- A stored job keeps the rows that the earlier rules misread, such as windows in 1970. Only a new view reads those records again.
- `CAST(n AS TIMESTAMP)` takes every number as milliseconds. Only a `TIMESTAMP` column detects the unit.

## Input rules and hot keys

- If the object store fails between an upgrade and the write of a source's rule switch, that source waits at its proposed offset until
  the store returns ([the switch](input-rule-switch.md)).
- With a retention, a task keeps about 100 bytes for each unexpired window that has a split key, outside the memory budget, and writes
  those counters into each checkpoint. They grow with windows, not with keys.
- While an owner cannot load one split key's row, because both its disk cache and the object store fail, the other rows from that
  partial task wait too.
- An owner whose checkpoint is older than a partial task's last 1,024 changed keys waits for a scan of that task's whole table.
- The resident table's code for writing large tables serves only tests, since tasks now empty that table when they start.

## Jobs and clusters

- A task that ends its worker without a report is never failed: a native crash, `Runtime.halt`, the kernel's OOM killer, or a leak that is slower than the other
  tasks' garbage ([tasks that kill workers](tasks-that-kill-workers.md)). A function that hangs on a background thread is not detected.
- Only `braid cluster down` writes final checkpoints when all nodes stop, and on a secured cluster only from a shell with a token. SIGTERM to every node of
  another deployment does not ([final checkpoints](final-checkpoints.md)).
- A running cluster of an earlier release cannot answer a challenge, so a second cluster of this release still takes its storage ([second cluster](second-cluster.md)).
- The Kubernetes rollout has been tested only with a hosts file on loopback, and not on Kubernetes.
- A crash report that arrives after the second revocation costs a third worker before the task fails.

## Sinks

- When a result partition loses the last row of a window that has since expired, that row is not written again. Losses from before an upgrade
  to checkpoint version 3 are not found either ([result truncation](result-truncation.md)).
- Each spilled row costs a lookup on disk, and input is not slowed for it. With far more keys than fit in memory, a result topic can stay
  minutes behind HTTP reads under a load that the owners sustain.
- A sink whose local disk has failed or is too small catches up in quadratic time ([sink memory](sink-memory.md)).
- Any producer failure discards a sink's scan, so a sink that fails more often than a long scan takes makes no progress.
- The one-hour [soak run](soak-runs.md) has not passed. Its rows were exact, but the broker exited once, probably on a full disk, and one topic stayed up to 24 million events behind.

## Result topics and status

- A copy of a store under the same URI, or of an earlier release's store whose original is idle, is detected only once the sinks fence
  each other. Until then both write, so a key's versions can fall, and its last row can be an old one ([copied stores](copied-stores.md)).
- A sink cannot end a transaction of another producer id: a foreign one, or its own after Kafka has expired the transactional id. That
  takes `kafka-transactions.sh abort`.
- Rows that a result topic's retention has deleted are written again only if one coordinator process sees both the wrong settings and
  their correction. Otherwise the topic must be deleted and repaired.

## Windows, repairs and the simulation

- Seed 64044627 exceeds the limit of 60 s, because its restore is limited to 20 KiB/s. It converges exactly when given longer.
- After a burst of input that leaves a partition empty, nothing expires until more events arrive, since silence makes no partition idle.
- An owner that crashes before or during an added sink's fill answers `unavailable` for its sealed windows, and serves no export, until the
  fill ends. `expired_count` can be null during any fill.
- The simulation does not check P3 and P4 for the tasks that an update adds.
- A task whose objects were all deleted looks new if no source remembers its acknowledgement. If that happens to the last partial task with an
  owner's backup while that owner has lost its state too, expired windows return without `--accept-loss`.
- An owner that has had over 4,096 live window times, or a checkpoint of an earlier release, never regains a count that a rebuild can restore.
- Damage seeds have no windows, because `SeedRun` tests `seed % 5 == 2`. With `Math.floorMod`, 1 of the first 1,000 from -99998 failed: in -96538,
  `MemoryChecker` found mostly segments and their indexes. That was not repeated since it [allows for those](store-overhead.md).

## Dashboard

- The cluster stores no expected worker count. The header misses a lost worker that ran none of the selected job's tasks, or that was
  lost before the answering coordinator started.
- The limits of 100 failures and 100 planned moves apply to all jobs together.
- Only the simulation tests `source_stalled`, `sink_stalled` and a checkpoint's `store_stalled`.

## Kafka input

- The fetch budget can be exceeded by one Kafka batch for each request in flight, and by one record for each reader. Hundreds of paused
  sources with records of 1 MB can therefore still exhaust a small heap. Scans of result topics do not draw on that budget.
- The connector alone reads a backlog of 16 partitions from one local broker [about a third slower](shared-fetches.md) than with a
  connection for each partition.
- A worker with a sink still requests the whole result topic's metadata every 2 s. A worker with a source does so for the input topic while
  one of its replicas is unreachable.
- Pacing under a `consumer_byte_rate` quota is untested with several workers that share the quota.

## Memory

- A job of 64 views with 1,440 windows each and keys of 680 bytes exhausts a heap of 512 MiB. One record has 64 MB of deltas, and a batch
  cannot end inside a record. The number of such views that still fits is not measured.
- With more active keys than fit one batch, an event of a hopping view still costs nearly one delta for each window ([panes](panes.md)).
- No account covers [segment metadata and free rows in pages](store-overhead.md), so they come out of the heap's reserve. By calculation,
  100 GB of state on a worker of 512 MiB has about 80 MB of metadata. A table's first page, of up to 128 KiB, is freed only when it is empty.
- The lookups of a batch read are limited in number, but not by the size of the rows that they load.
- With 500 partitions on two workers of 512 MiB, the survivor of a kill stayed within its heap, but the job reported no lag in the three
  samples that followed. That recovery was not followed to its end.

## State store

- A scan for spilled rows reads one segment at a time, and waits while its run is downloaded or compacted ([convergence](convergence.md)).
- In one simulated run with 4 KiB of state memory and 600 segments, a few keys stayed unavailable for 20 s during the download after a
  restart. The cause is not confirmed. Their lookups may have had to read many uncompacted runs in turn.
- Each worker limits its disk cache to half of the file system's size, whatever is free. Workers that share a disk can fill it ([soak runs](soak-runs.md)).
- Until an owner has downloaded its state, it expires nothing, and windows whose expiry was announced stay unavailable.

## Failover

- The black-box scenarios `racks-lost`, `workers-added-and-drained` and `large-state` failed P3 on f62751a with seed 7301. The cause is not known.
- A coordinator that restarts or is paused during a store outage grants no lease until the store returns, so two such faults stop the cluster
  even if they do not overlap. [One black-box run](black-box-check.md#random-runs-with-all-features) failed P3 for that reason.
- Workers that lose their links to the other workers, but still reach the coordinators, delay keys for the whole length of the cut.
- A worker with 200 ms of delay and 2% packet loss keeps its tasks, and reads are up to 5.7 s stale.
- Workers that are starved of CPU report Kafka as unreachable, and healthy ones are revoked for it.
- A key that was never split waits for an empty partial task, or for a source, that is down during its owner's recovery.
- **Three black-box runs on idle 8-core machines broke a promise, and the causes are unknown.** P1, P2 and P5 passed in all three.
  - `run --seed 127764 --overlap 2 --features windows,added-view,added-sink` on 2a7358f failed P4: two tasks restarted that no fault had hit, at a load of 3.4 per core.
  - `run --seed 553901 --features windows,export,added-view,added-sink` on 2a7358f failed P3: 4,519 events were late in the topic and 1,017 over HTTP, with examples of 2.2 to 3.3 s.
  - `run --seed 338471 --s3` with all features on 3348754 failed P3: 83 events off the failed path took up to 2.4 s to reach the topic, just after the warm-up.
- Black-box seeds 902277 (6.3 s) and 771905 (2.17 s, on an overloaded machine) also failed P3.

## Scale

- Every run on 64 or more workers failed P3 ([many machines](many-machines.md)).
