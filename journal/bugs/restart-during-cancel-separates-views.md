# A cancellation counted as complete although its views had stopped far apart

**Found by.** An independent tester (a model).

**How it showed.** The first view's source restarted 10 s into a cancellation under load, which then reported a final checkpoint. Kafka deleted records that the
job had read. The resumed job needed `--accept-loss`, and an added view counted 10,016 of 19,500 events.

**Cause.** The restarted source read up to its new head. The [earlier fix](cancel-leaves-added-view-behind.md) accepted any distance to a source that had no lag when it stopped.

**Fix.** `JobStop` counts a stop as complete only if all sources of a partition report the same offset. To reach it, stopping sources send each other their
positions, and a source without lag reads on to the highest (`StopAlignment`). They send only positions that they have read, so equal reports stay true.
The coordinator waits for such a source. It does not wait for one that lags, has made no progress for 5 s, or has not heard another source for 5 s. That stop is incomplete.

**Test.** `AddedViewCancelTest`, and `reproductions/operator/restart-during-cancel-separates-views`.

**Cost.** There is a new message type, `STOP_POSITION`. Under load, the stop of a job with added views can take a second round of final checkpoints.
