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

**Second fix:** An owner that restarted between the partial task's failure and the repair still lost those events. An owner now checkpoints within
about a second of the restart of a partial task whose rows it has not saved.
`ownerThatRestartsBeforeAPartialTasksResetKeepsTheEarlierSplitEvents` tests that. It costs the owners of hot keys one checkpoint for each such restart.

**What remains:** An owner that crashes together with the partial task loses what that task had sent since the owner's last checkpoint.
Those offsets are inside the accepted gap. A complete fix needs a replay of those events for each owner from the exact offsets that its slots
cover. Slots are no consistent cut while rows are in flight, and a subscription cannot end at a given offset, so that was not built.
`ownerThatRestartsWithAnUnreadablePartialTaskKeepsTheEarlierSplitEvents` is expected to fail.

With the stored state, [no replay can be exact](accepted-gap-loses-more-than-kafka.md#why-no-repair-can-be-exact). The owner's checkpoint does not say
which of the remaining records its slots include, the deleted records cannot be counted, and the partial task's checkpoint is unreadable.
That argument covers only the events that may have been in flight at the owner's checkpoint. Saving the later ones was not attempted.

**Since the [automatic backups](../backups.md):** The partial task restores its backup, or stays stopped while its owner withholds the key. `LostStateScheduleTest` has the schedule.
