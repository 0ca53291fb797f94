# Model checking

## Why

Two rules are implemented in a form that the earlier random model of the protocol did not have: the
sink reads the topic on every new subscription in place of remembering versions (R10), and workers
tell coordinator processes apart by a generation number (R12). Both needed an exhaustive check, and
so did the barrier, on which publishing from memory rests.

Spin was chosen over TLA+ because Debian packages it and it needs no download at check time.

## What failed

- **One model of the barrier with three failures anywhere** did not finish in four minutes, with two
  failures either. Saved checkpoints were global variables that every epoch could overwrite at any
  time, which multiplied the states.
- **Restoring any reachable state** in place of a saved one removed those variables, and covers late
  and stale checkpoints as well. With that and with forgetting receivers whose lease has ended, three
  failures anywhere were still too many: finding the easy `NO_READ_LEASE` violation took 5.1M states.
- **One failure budget for each task** works. The same violation takes 1,465 states. A partial task
  that fails once with an owner that fails twice was stopped after four minutes, so those two are
  checked apart.
- **A mutation that removes the owner's version check** on slots was dropped from the list. After its
  barrier a partial task never sends less than before, and a subscription's frames are ordered, so
  by reasoning the check is not needed for the value. It is needed to tell a resent row from a changed
  one (R10), which the simulation covers.

## Result

No violation in the unmutated models, and all 33 mutations are caught. The models found no bug.

## The takeover, the hot-set history and spilling

These three models were written later from the code, by someone who had written none of it. They gave two bugs. Each is
now a mutation of its model, and a test.

**The takeover delay started too early.** It counted from a replacement's own registration. Let one coordinator be replaced
while it and a peer are cut off from the store, which R12 allows for any time. When the peer is replaced too, the first
replacement's delay has long passed, and it is admitted at once. It and the third coordinator then confirm a revocation
while the old two still have a poll interval to notice. I suspected this while stating the assumption precisely, and the
model confirmed it (`DELAY_FROM_REGISTRATION`). In `LeaseRaceTest` the released code let epoch 1 hold a lease after epoch 2 had
started. The delay now starts when a replacement sees that its slot is part of a takeover.

The model also shows that "able to read the store" needs a number. The 3 s are one poll interval, one pause that is too
short to notice, and one read, with nothing to spare. A read of 2 s (`SLOW_READS`) or a delay of 2 s (`SHORT_DELAY`) breaks
the property, so the documented assumption now says 1 s.

**A restarted source overstated its retention margin by up to two blocks.** It assumed that its older checkpoint had the
same trim block as the restored one. After a fallback to the older one, the next epoch could discard a hot set whose sample
Kafka was about to delete (`FALLBACK_TRIM_NOT_SAVED`). The receiver would have stopped, with no wrong row. The checkpoint now
stores its predecessor's trim block.

Spilling had no violation.

| Model | First version | What made it finish |
| --- | --- | --- |
| `takeover.pml` | Over 14M states | Confirmations are derived and not stored, only reads after the takeover have timers, and slots register in order: 2.1M |
| `spill.pml` | Over 28M states with one failure | No saved checkpoint. The owner restarts from its present state, after the old epoch has written any later versions: 2.3M |
| `hot-sets.pml` | The violation after 20M states | Offsets are released at once, and the pattern of hot sets is a parameter: 3.1M. A third checkpoint passed once, with 24.7M. |

With all three slots replaced, the takeover model was stopped after four minutes without a violation, so that size is not
verified. `specs/check` now runs four searches at once, without state compression.
