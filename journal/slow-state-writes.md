# Slow writes of the cluster state, and long steps

## The problem

With 272 workers at 3M events/s, four MinIO servers were overloaded. Reads and writes of `cluster/state` then timed out on all three coordinators at once, and a killed source worker's tasks were placed after 12 s.

The code explains a collapse, although no server-side trace confirms it. Each request was sent again every 200 ms, up to six times. A backup wrote too after 300 to 600 ms, and at once when the writer's request had
taken 1 s. So one change caused up to 18 conditional PUTs of 780 KB, beside 18 reads, and MinIO serializes those with one lock. Each worker also read that object with each of its first concurrent requests, to verify its store.
At a job's start that is up to 40,000 reads, while the placements are being written.

## Options

| Option | Result |
| --- | --- |
| No second attempt for a write | Not built. One connection that has gone silent would delay a recovery by 5 s, which `ThrottledStoreTest` forbids. |
| An elected writer | Not built. It needs a lease of its own, and a writer that is cut off from the store would keep it. |
| At most two attempts running, the second after twice the recent duration | Chosen. |
| A coordinator's status says that it is writing, and the others wait | Chosen, for 1 s or twice the recent duration. A writer that dies stops its statuses. |
| The same, whatever the writer's reads take | Failed `FrequentRecordsTest`: a coordinator with a slow path kept the writes, and a recovery took 1,060 ms in place of at most 1,050. The status now has the duration of reads. |
| Time a write until its own reply | Not built. A coordinator that was cut off would learn a long timeout. A write is timed until anyone stores the next version. |
| Verify a worker's store once, when it joins | Chosen. Concurrent requests share the read. |
| A smaller object, or a log of changes | Not built. The object has 20 bytes for each task, and a log needs compaction and a new model. |

In `SlowStoreTest` the store serializes writes of 1 or 4 s. After the first slow write, each version costs exactly one PUT, and a recovery takes one write. The first slow write can still have six attempts.

## Long steps

A control step of over 1 s ended the grants, because only that thread learns of a takeover. But a takeover waits 3 s after it is stored, so a read that showed none permits grants for 3 s from its start, less 5% for drift.
Reads start every second, so a step may take 1.85 to 2.85 s, and a lease outlasts it by 600 ms more. `specs/takeover.pml` checks that, and fails with a longer validity. The longest step that was measured took 702 ms.

A granter with reads of its own would have no limit. It was not built: it would read the whole object on each coordinator, and would let a coordinator that can no longer revoke anything look healthy.

## A store that stores nothing

In a later run MinIO collapsed under the tasks' requests, and no write of the state succeeded. The first warning came after 79 s, because a write fails only after six attempts, which now time out in pairs. Each slow failed attempt is now logged.
