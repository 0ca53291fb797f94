# A cancellation never ended after the reset of a partial task

**Found by:** An independent tester (a model).

**How it showed:** A partial task was rebuilt with `--accept-loss` during a backlog, and the job was cancelled. It stayed `cancelling`.

**Cause:** The reset task continues at Kafka's end offsets, and the stopping source stays below them. The owner waited for that task's cursors
to equal its own.

**Fix:** Higher cursors cover the owner's too.

**Test:** `reproductions/operator/cancel-hangs-after-partial-reset`.

**Cost:** None.
