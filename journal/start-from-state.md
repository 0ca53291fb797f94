# Starting a job from another job's state

## Problem

`braid repair --accept-loss` used to continue a job under its own name after published events were
gone. It had to lower rows and write tombstones, and each special case of that produced further bugs.
Once no code may lower a row, an operator needs another way on: a new job, with new topics, that keeps
all that is left and names the rest. The tasks' checkpoints are from different instants, some may be
backups, and some may be gone.

## Rules

`StartFromStateTest` and `StartFromExpiringStateTest` have a schedule for each, and the mutations
named `start-*` remove one each.

| What a plain copy gets wrong | Rule | Code |
| --- | --- | --- |
| Epoch 1 assumes a head of 0, a direct successor trusts an emit limit, and stamps restart. | Epochs start two above every base's. | `StartPlanner` |
| A slot is ahead of its partial task's base, and falls when that task has crossed a gap. | A slot carries the generation of its job. An older one counts only if its window was sealed in that transition's base, or a reset had frozen it. | `Slots` |
| The owner then lacks its split events. | All keys are marked until the first snapshot, which starts from stamp 0. | `BaseMetadata` |
| Rows count as confirmed in an empty topic. | A new mark generation makes all rows unconfirmed. | `BaseMetadata` |
| Records after a gap are routed without their hot set, and reach a second task. | That margin is omitted and named, up to the highest cursor. | `GapPlanner` |
| A source refuses a receiver whose base is older than its own. | Its trim offset is reset. | `BaseMetadata` |
| A partial task has discarded a window that the owner's base has not sealed. | Each task takes its newest copy. If that is still too old, the owner adopts the horizon, and the loss is named. | `BaseCopy`, `BaseSummary` |

## Who chooses the bases

The gaps depend on every base, and a base is known to be readable only once all its segments are verified.
The figures are estimates for 40,000 tasks, 30 TB and 2,000 workers. Nothing was measured at that size.

| Option | Cost | Outcome |
| --- | --- | --- |
| The coordinator chooses during the request, and tasks copy afterwards. | 120,000 requests inside one HTTP call, and a whole checkpoint object for each checksum. | Rejected. A corrupt segment shows only after other tasks have published, when the gaps can no longer change. |
| The coordinator also copies. | 30 TB through one machine take 7 hours at 10 Gbit/s. | Rejected. |
| The new job refers to the old objects. | No copy. | Rejected. Deleting either job would need reference counts, and one damaged object would hit both. |
| Workers choose and copy, then a coordinator plans. | 15 GB for each worker, copied and verified twice, and two small reads for each task on one coordinator. | Chosen. |

The price is that a refusal comes after the copy, and that the accepted start copies again. Keeping the
refused copy would save that, but needs a check that the original has not run since, and leaves a job
behind after a command that failed.

The copy needs no report and no fence. The base becomes the new task's first backup, and creating its
manifest decides between concurrent epochs. So the manifest is both the record that the coordinator
waits for and the reason why the empty state is never restored. The coordinator keeps nine cursors for
each partition, not one for each pair of tasks.

A later import, or a start from another store, only has to supply a different `TaskStateCopy`. The planning
reads nothing but the new job's own bases.

## Details that the first design missed

- One marker of all keys for each candidate suffices, because a snapshot follows the partial task's
  barrier. One for each partition would add about 200 KB to each owner's base at 2,000 partitions.
- A key whose events were all split has the version 0 once its slots are ignored. The owner must not
  send that row to a sink.
- Metadata before version 7 does not state an owner's number of sink edges, and the new topics may have
  other partition counts. The origin therefore stores the sizes of the original's sinks.
- A record can become unreadable after its source has read it, so that only a replay fails. The cluster state held only the findings of sources and sinks,
  and the new job failed at the same record. It now holds those of aggregate and partial tasks too, which also names an owner's lower slot as a loss.
- Kafka is asked after the copy, not at the submission, because its retention moves on meanwhile.

## What is given up

If a partial task's state and input are both gone, its owners' slots may still hold most of its events.
They are ignored all the same. Keeping them would need the offsets that each slot covers, which no
checkpoint has, or a gap in that task up to the end of the input, as the former reset had.
