# `complete_through` can be earlier after a recovery

**Open.** An independent tester (a model) found it.

**How it showed:** A worker with a source and an owner was killed while a producer's transaction was open. The `complete_through` of that owner's keys fell by 17 s
until the transaction ended. Each value was true, and rows and versions were right. Another tester saw falls of 14 to 42 s after restarts during a
cancellation, and after a forced cancellation's resumption on saturated cores.

**Cause:** A restarted source knows no time whose end offset it can reach while the transaction is open, so the owner reports the time of its checkpoint. The later
time was only in the killed worker's memory. Keeping it would take a write before each advance, and reporting null would hide a true value.

**Test:** `reproductions/faults/complete-through-falls-after-restart` is expected to fail.
