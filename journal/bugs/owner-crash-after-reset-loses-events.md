# An owner's crash after the reset of a partial task lost split events

**Found by:** An independent tester (a model).

**How it showed:** A partial task was rebuilt with `--accept-loss`, and the worker was killed a few seconds later. A hot key then
lacked events from before the partial task's failure, and the job was `running`.

**Cause:** After a reset, the owner's slots are the only copy of the partial task's earlier events. The owner stored them only with
its next periodic checkpoint.

**Fix:** An owner checkpoints as soon as it learns of a reset.

**Test:** `BackupScheduleTest.ownerRecoversExactlySoonAfterAPartialTasksReset`, and
`reproductions/operator/owner-crash-after-partial-rebuild-loses-events`.

**Cost:** One more checkpoint of each owner for each reset.

**What remains:** An owner that restarts between the partial task's failure and that checkpoint loses what the partial task had
sent since the owner's previous checkpoint. Those offsets are inside the accepted gap, but docs/operations.md promises that owners keep them.
A complete fix needs a replay of those events to the owner, and so the offsets that each slot covers, which no slot stores.
`ownerThatRestartsBeforeAPartialTasksResetKeepsTheEarlierSplitEvents` is expected to fail.
