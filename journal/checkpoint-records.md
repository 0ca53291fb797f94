# Records of checkpoints in the cluster state

## The problem

Five silent bugs had one cause. A task learned that it had restored a backup only from other tasks: from a source's trim offset, or from a partial
task's horizon. When those tasks were restored or rebuilt too, or were silent, nothing revealed it. A heuristic on epochs covered some cases, but
also stopped owners that had restored their newest checkpoint.

## Options

They were compared by reasoning through schedules. Only the last was built.

| Option | Verdict |
| --- | --- |
| A repair stores each task's epoch | A backup of a task that has run for long has that same epoch. |
| Stop every receiver that starts before a gap | A crash just after a repair would need a second `--accept-loss`. |
| Record every checkpoint's id | 40,000 tasks would change the cluster state about 1,000 times a second. |
| Record only the facts that a replay cannot derive | Chosen. They change far less often. |

## The design

A task reports a `CheckpointRecord`. A coordinator stores the maximum of each component with the task's placement, and only for the current epoch.
A successor therefore starts with everything that its predecessors have seen stored.

| Component | Reported | What waits for it | A successor that precedes it |
| --- | --- | --- | --- |
| Passed gaps ([removed](skips.md#gaps-of-earlier-releases) in format 7) | Once both retained checkpoints have passed a gap | Nothing | Stops, and the repair names the gaps |
| An owner or partial task has checkpoints | Once it has two, and a partial task has rows | Nothing | Stops, and needs a backup or a rebuild |
| Horizon | Once all partial tasks have stored it | The horizon | Waits for all partial tasks, and stops if none has it |
| Released emit limit | Once a checkpoint holds a higher limit | Reading past the old limit | Takes Kafka's end offset as its head |

Recording the horizon in parallel with the partial tasks' checkpoints would save that wait. But a record without a backup would then not prove a
loss, and could demand `--accept-loss` for an exact rebuild.

## Costs

The cluster state used to change only with placements and operations. It now also changes while windows expire or a source has a backlog, at most
twice a second, or every 2 s with 40,000 tasks. Expiry waits while no coordinator can write. Such a source waits for 3 s, and then
[stores flags](bugs/coordinator-loss-stops-backlog.md). Records [yield to a peer's write](bugs/records-starve-slow-coordinator.md). More writes also make it more likely
that a coordinator goes silent during one. The effect on throughput was not measured.

## Copies of the unconfirmed keys

The typed records first cost memory. An owner with 9 MB of unconfirmed keys packed them into one growing array (16 MB), copied them into a writer that fitted exactly (9 MB),
and doubled that for the next field (18 MB more). That ended a worker of 192 MiB in one of three runs of `SinkBacklogIT`. `KeyList` now has chunks of 64 KiB and reserves spare
capacity, so the peak is 28 MB by calculation, in place of 43 MB.
