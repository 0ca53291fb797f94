# Events are late just after a loss of all nodes

**Found by** the developers (models), [on real machines](../real-machines.md). A [new meaning of `running`](../running-state.md) then hid it from the check.

**How it showed.** `braid-blackbox run --seed 10 --faults kill-all --duration 60s --workers 3` ran on three saturated cores. After all tasks
had published again, 196 events took up to 2.9 s to reach the topic, and `complete_through` was up to 6.9 s old. The same history passes if the fault lasts until all tasks are `running`.

**Cause.** A task publishes once it has reached the heads that it asked for at its start (R7). It must then still read all input that arrived meanwhile.

**Not fixed.** Asking for heads again until a round is short would satisfy the check, but no event would arrive sooner, and keys would stay unavailable for longer. It was not built.

**Test.** `RunningStateTest.eventsAreTimelyOnceAllTasksPublishAfterALossOfAllNodes` is expected to fail.
