# Markers for split keys

## The problem

R7 made a restarted owner wait for a snapshot from each of its partial tasks, because it could not know which keys its predecessor had
published with newer slots. So a key that was never split recovered in 0.3 s, but took 20 s while an empty partial task was down for 20 s.
Every owner also held an edge to each candidate, on which the partial task sent progress notices even when the job was idle.

## Options

Only the last one was built.

| Option | Verdict |
| --- | --- |
| Withhold the keys that have a slot in the checkpoint | Wrong: a key may have become hot after the checkpoint. It would also withhold every key that was ever hot. |
| Checkpoint before a key's first split row is published | That puts the object store into the freshness of the hottest key. |
| The source sends its hot sets with its head | It may have discarded them (R8), and they do not say which owner a hash belongs to. |
| A marker with each batch of a hot key | The owner gets a frame from every source for every flush again, which is what splitting avoids. |
| A marker with a key's first split event in each block, among the owner's deltas | Chosen. Buffers, backfills, credit and R2 apply to it without a change. |

## The design

The invariant is that each split event before the owner's cursor is in a slot or has an outstanding marker. Every published event lies
before a head, so at the barrier only marked keys can lack one. These points differ from the first plan, or were not in it:

**Markers need no switch of the input rules.** They change no event's route, a repeated one has no effect, and nodes of different releases
never talk to each other. So sources send them under both versions of the rules. A checkpoint from before markers gets a marker of all keys
up to each cursor, and for that block's candidate up to the block's end, since the block's own marker lies behind the cursor. The same
entry stands in for the markers in an accepted gap, and for a set that has outgrown its limit.

**A marker is not an empty slot.** It is a hash in the checkpoint's metadata. A row would need a lookup before the barrier, and would
be a key without events in scans and exports.

**An edge closes without a checkpoint.** The plan was to wait until a confirmed checkpoint covers the markers. But every checkpoint satisfies
the invariant by itself, and a partial task keeps nothing for a subscriber that its stamps cannot find again. `specs/split-keys.pml` restores
checkpoints of any age.

**A withheld key waits for a snapshot, not for the coverage of its marker.** A silent partition never completes its block.

**The sink's snapshot stays open while keys are withheld.** A late snapshot replaces a slot, and so queues a row that the predecessor may have
written. The sink compares only its own snapshot with the topic. Queueing the marked keys in advance is wrong too: an unchanged row's last
record may lie before the scan offsets. The fill of an added sink had the same problem, so both use one hold.

**The change log remembers what it has dropped for each owner.** An owner's stamp stands still while its edge is closed. With one stamp for the whole
log, 1,024 hot keys of other owners would have made each reopened edge scan the partial task's whole table.

**Expiry opens edges too.** A horizon needs its backup on every partial task, and they discard rows only below it. So the edges of a view with a
retention open for each step of the horizon and after each restart, and close when the partial task has reported both. Only marked edges bound
the progress. A window is sealed only once no key is withheld. An owner that may have an outdated checkpoint still waits for all reports.

## Results

`bin/braid-simulate-scale --workers 200 --sources 100 --tasks 4000 --rate 30000 --no-failures`, one run each. The second build also has
changes to placement and fencing.

| Measure | Before | After |
| --- | --- | --- |
| Row frames in 4 idle seconds | 121,600 | 0 |
| Row statuses in 4 idle seconds, those of sinks included | 7,696 | 1,520 |
| Packets a second from an idle worker without sources | 135 | 45 |
| The same from one with a source | 522 | 434 |
| Row frames in 2 s of load, those for sinks included | 135,919 | 75,045 |

On real processes the main job ran on three workers at 3,000 events/s. A partial task was held for 20 s, and an owner was restarted 0.5 s later.
The two builds alternated twice, with four restarts each time, on three cores of a busy machine, so these times are only hints.

| Time from the restart until a read succeeds | Before | After |
| --- | --- | --- |
| An item, with an empty partial task held | 19.4 to 19.5 s | 0.19 to 0.38 s |
| An unsplit seller of the hot seller's owner | 19.5 s | 0.14 to 0.59 s |
| The hot seller | 19.5 to 19.7 s | 19.5 s |

The black-box scenario `partial-held` passed P1 to P5. `run --seed 4411` with all features passed all but P3, on the same three cores, where
the topic was up to 4.8 s late even without a fault. All of 8,000 new simulation seeds passed, 3,000 of them with damage.

## What the checks found

| Finding | Change |
| --- | --- |
| The held snapshot counted as a spill, whose frames are confirmed at once. The sink made 107 transactions in 2 s in place of 20. | Only an edge that has spilled rows asks for that. |
| With one time for the whole owner, an unsplit key was current, but its `complete_through` stood still or was null. | A key without markers has the time of the deltas. |
| Two mutations survived, because their schedules had relied on an edge that was open without a marker. | One schedule now splits a key first, and the other checks the partial tasks directly. |
| No schedule and none of the seeds that were tried noticed a missing marker for the second block of one batch's row. It matters only if the owner and the partial task get differently cut batches. | `BatchBuilderTest` checks it. |

The first model had a counter of restarts, a bit for each open edge, and readers and a sink together. It needed 26 million states for four
events, and did not finish five in 8 GB. Without those three, six events take 24 million states and pass. The checked-in sizes are smaller.
