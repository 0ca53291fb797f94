# A stored repair was reported as refused

**Found by:** The developers (models), by reading the code.

**How it showed:** Only in a unit test. A cancellation was stored between a repair's write and its reply, which then said that the job is not running.

**Cause:** `RepairOperation` checked the job's phase before it looked for its own write.

**Fix:** The operation succeeds if the job has the gaps and rebuild counts that its plan has added, whatever the job's phase. A plan that adds neither
is still refused, since the job does not show whether it was stored.

**Test:** `RepairOperationTest.repairOfAJobThatIsThenCancelledSucceedsOnlyIfItWasStored`.

**Cost:** None.
