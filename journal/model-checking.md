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
