# An old leader change made all keys wait for a partial task

**Found by.** An independent tester (a model), in a review of [an earlier fix](owner-ignores-partial-task-checkpoints.md), which had caused it.

**How it showed.** A broker had restarted before the job's submission. The sources and all owners restarted while a partial task was down, and all
keys stayed unavailable, although none was split.

**Cause.** A restarted source compared the partition's leader epoch with that of its checkpoint's last record, or with 0 if it had no such record.

**Status.** It is open. The script passes if a source stores the leader epoch that it has checked, and checkpoints soon after each leader change.
That changes the schedules of the simulation's seeds, and the time did not suffice to run them on the final code.

**Test.** `reproductions/known/old-leader-change-withholds-keys` is expected to fail.
