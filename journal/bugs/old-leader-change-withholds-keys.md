# An old leader change made all keys wait for a partial task

**Found by.** An independent tester (a model), in a review of [an earlier fix](owner-ignores-partial-task-checkpoints.md), which had caused it.

**How it showed.** A broker had restarted before the job's submission. The sources and all owners restarted while a partial task was down, and all
keys stayed unavailable, although none was split.

**Cause.** A restarted source compared the partition's leader epoch with that of its checkpoint's last record, or with 0 if it had no such record.

**Fix.** A source stores the last leader epoch that it has checked, and checkpoints within about a second after that epoch changes. An owner also
stops waiting as soon as its source has excluded a truncation.

**Test.** `TopicChangeTest.leaderChangeThatTheSourceHasCheckedMakesNoKeyWaitForAPartialTask`, and `reproductions/known/old-leader-change-withholds-keys`.

**Cost.** Each leader change costs one checkpoint of the source. A checkpoint of an earlier version lacks the epoch, so owners can still wait at the
first start after an upgrade, and beside a source that has no readable checkpoint.
