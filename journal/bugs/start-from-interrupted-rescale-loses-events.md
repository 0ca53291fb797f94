# A job that started from an interrupted rescale lacked saved events

**Found by** an independent test.

**Symptom.** A job was cancelled completely after one parent had been split. A job from its state, on a mirror or on trimmed input, counted 20,536 of 31,000 events.

**Cause.** Until all children were independent, the new job copied the parents' objects, which are frozen at their split. The cancellation's outcome and offsets follow the children.

**Fix.** From the first split on, the new job takes over the rescale (`JobTopology.deriveContinuedJob`). See [the design](../start-from-rescale.md).

**Tests.** `RescaleScheduleTest.jobFromACancelledRescaleNeedsNoInputThatWasRead` and `RescaleExpiryTest.jobFromAnUnfinishedRescaleHasTheExactCountAndCanBeRescaled`
delete all input that the original has read. Their neighbours cover children without a checkpoint, and tasks without any state.

**Cost.** Each split child verifies the parent's objects that it still references, so the start downloads them once for each child and prefix.
`--from` no longer undoes a rescale that has split a task.
