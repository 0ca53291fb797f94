# A drain beside a source that had lost its state made all moved keys unavailable

**Found by.** An independent tester (a model), in a review of [an earlier fix](drain-waits-for-failed-task.md), which caused it.

**How it showed.** A source had failed with unreadable checkpoints, and the broker had restarted since. All 100 keys were readable before `braid drain`, and none after it
(`reproductions/operator/drain-beside-lost-source-withholds-keys`). With `--retention`, deleted records had the same effect.

**Cause.** The drain assumed that the replay task of a held source, or of one that has lost its state, can always serve a replay. It cannot after a change of the partition's leader
or a deletion of records, and the coordinator knows of neither.

**Fix.** That part of the earlier fix is undone. A draining worker's task moves beside a held or failed task only if all its sources are available.

Moves beside a held or failed task also did not count toward the limit of 8 for each worker. Every move that may hand over now counts.

**Test.** `PlannedMoveTest.drainStopsNoTaskWhoseReplayCouldWaitForASource` and `drainBesideFailedPartialTasksKeepsTheMoveLimit`.

**Cost.** A drain waits for every held or failed source, as in da05373. That is a known issue with two expected failures in `PlannedMoveTest`.
