# A task acknowledged input before its restore was verified

**Found by:** An independent tester (a model).

**How it showed:** A segment that only the newest checkpoint referenced was corrupt. Under load the task fell back, and then
failed because its source had already trimmed the input that it needed.

**Cause:** The new epoch's checkpoints inherited the unverified segment, and their cursors were acknowledged at once.

**Fix:** A receiver acknowledges nothing until its download has verified every restored segment. A partial task had the same fault
when it reported an owner's expiry backup as durable, and now waits too.

**Test:** `BackupScheduleTest.taskFallsBackFromACorruptSegmentThatItFindsAfterItsOwnCheckpoints`.

**Cost:** Sources keep their buffers, and the checkpointed offset stands still, for as long as a download lasts.
