# Final checkpoints

## The problem

Tasks publish from memory and checkpoint every 30 to 60 s. A cancellation only withdrew the tasks, which is a crash of all of them, so
the job relied on Kafka to keep the input since its last checkpoints. A running job needs that input for a minute. A cancelled one needed it
for as long as it stayed cancelled. After 1,000 payments, a cancellation and a deletion of the records, 780 published payments were gone.

## Options

| Option | Why not |
| --- | --- |
| Reuse the handover: each task stores one checkpoint and stops | Tasks stop at different offsets, so one still needs input that another has published. A worker that dies takes its share along. One checkpoint leaves the fallback behind. |
| The coordinator stores a stop offset for each partition | It must be at least all that a source has sent, and sources keep sending until they hear of it. That takes the same round of reports, and 1,000 more offsets in the state. |
| **A stored phase in which tasks still run, but sources stop at their heads** | Chosen. R7's head is already at least all that any epoch has sent, so a recovery during the phase needs no new rule. |

## The protocol

In the phase `CHECKPOINTING`, a source reads only up to its head. Each task checkpoints until both of its retained checkpoints hold its
current offsets. A receiver reports `COMPLETE` once it has also passed its barrier, and a source once it has reached its head and all its
receivers have acknowledged that position (R3, R11). An epoch never reads again after it has seen the phase, except to [reach another source of its partition](bugs/restart-during-cancel-separates-views.md), so equal reports stay
true. The coordinator counts only reports of current epochs, and the compare-and-swap that stops the job fails if one has changed.

For that reason a resumption cannot abort the phase: a stale `COMPLETE` of the first cancellation could end a second one. It waits.

An owner reports `DELIVERED` once its slots cover its cursors and its sinks have confirmed every row. That report can be older than a source's last
deltas, so it carries the sum of the owner's cursors, which the coordinator compares with the sum of the sources' positions. A failed sink is not
awaited. A blocked one is, and `--force` then keeps what the final checkpoints have achieved.

A failed task never reports. Refusing the cancellation would save nothing, because its memory is gone and retention goes on either way. So the
others report `SAVED` when their own state is stored, the job stops, and the reply says that the state is incomplete.

A source that restarts during the phase reads up to Kafka's end offset, or to its predecessor's emit limit. The first can be a whole backlog.

## Stopping a cluster

A coordinator stops all jobs while its own exit would end the majority, or while an exiting worker's tasks have no other worker. It evaluates the reports as it does
for a cancellation (`JobStop`).

The first design stored nothing, since the jobs must run again when the nodes start. Coordinators sent a notice with each grant, and tasks continued once a lease was granted
2 s after the last notice. [A stored record](stop-record.md) has replaced that.

## Cost

With the main job at 5,000 events/s on three workers of a busy machine, `braid cancel` took 1.8, 2.1 and 2.7 s, including the command's start.

## A cancellation that waited for a restore

A cancellation hung while a source had lost its state. That alone did not reproduce it in 16 schedules: a receiver must have lost its state too, and Kafka the input that a replay task would need.
Such a receiver writes no checkpoint until every source has served its replay, so it never reported one. It has published nothing, and now reports `SAVED` at once.
That ends only a stop with a failed task, because any other needs `COMPLETE`. The test is `LostStateCancelTest`.
