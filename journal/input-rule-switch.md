# Switching a stored job to new input rules

## Problem

Decoding, rejection and hot-key detection changed (`InputRules.V2`). R1 makes them part of the stored format: if a replay accepts a
record that the first reading rejected, or routes it to another task, events are doubled or a published row loses some. Yet a stored
job should get the fixes without an operator, since nobody can start a job again once Kafka has deleted its old input.

## Where the switch is stored

The options were compared by reasoning through schedules.

| Option | Verdict |
| --- | --- |
| In the source's checkpoint | A fallback to the older checkpoint, a late PUT of an earlier epoch, and a rebuild each lose or change it. A rebuilt source has no checkpoint at all. |
| In an object of its own, created if absent | An earlier epoch's PUT can land after its successor has read past that offset. It also adds a GET to every start of a source. |
| The coordinators read Kafka's end offsets and choose | They cannot know how far a running source reads before the state reaches it. It would need all sources stopped. |
| The source proposes, and the coordinators store it with the job | Chosen. Every reader of a partition already has the job, as it has the accepted gaps, and so will a standby or a replay task. |

## Protocol

1. A job without the field `ruleSwitches` opens with a pending switch for each source that it has. Partitions and views that are added
   later have no entry, and use the new rules from their start.
2. After its fence, a source takes Kafka's end offset. It proposes the higher of that and its own position, and
   reads no further.
3. A coordinator stores the proposal only while its epoch is the task's newest, in one compare-and-swap. So a later epoch either finds
   the switch in its first placement, or knows that no earlier proposal will ever be stored.
4. The source sees the switch in a placement, and continues.

All workers support the new rules by then: nodes of different versions refuse each other, and R6 fences the old ones.

`specs/rule-switch.pml` checks this in 89,000 states, and fails without any one of eight clauses. Two are easy to overlook. The
position can pass the end offset while Kafka's answer is on its way. And a proposal must not rise when it is repeated, since any copy
may be the stored one.

## Details

- The hot set of the first whole block after the switch is derived by the old rules. The source completes the block before while the switch may still be
  pending, and a later epoch may store a higher one.
- Chunks that were started before the proposal may reach past it, so the source discards its chunk pipeline at the switch.
  Restarting the source would have been simpler, but would repeat its catch-up right after the upgrade.
- A partition's clock (R13) decodes times by each offset's rules. Otherwise epoch seconds would move it to the present while their
  events still go to windows of 1970.

## Costs

- A source waits at its proposal for one write of the cluster's state. If the store fails just then, that source waits for the whole
  outage. A proposal far ahead would avoid that, but would delay the fixes on a slow partition.
- Records that arrive before the new source has started still get the old rules. The coordinators propose for a [cancelled job](bugs/cancelled-job-keeps-old-rules.md).

## Testing

One simulated seed in seven starts with workers that see no switch, and later restarts all nodes on a state without the field. Where
the seed has no added view and no damage, 30% of its events outside transactions write a number as `4.0`, which only the new rules
accept. The checkers learn each such event's validity from the stored offset.
