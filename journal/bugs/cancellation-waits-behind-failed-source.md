# A cancellation was said to wait for good behind a failed source

**Found by:** An audit, from a note without a test.

**How it showed:** It did not. In 40 simulated schedules, a source lost its state beside a healthy, restarted or emptied owner or partial task, with and without deleted input.
Every cancellation ended, and reported the missing final checkpoint.

**Cause:** None was found. A task that waits for such a source is `catching_up`, and reports that it has saved what it has.

**Fix:** None. A change that exempted `restoring` tasks from the wait was dropped, because no schedule needed it.

**Test:** `CancelScheduleTest.cancellationEndsWhileATaskWaitsForASourceWithoutState` keeps four of those schedules.
