# A stop reported delivered rows before a restarted sink had checked its topic

**Found by.** An independent tester (a model), with `reproductions/upgrade/cancel-after-repair-skips-rows`.

**How it showed.** A deleted result topic was repaired while no input arrived, and its broker then paused for 3 s. A cancellation during that pause
reported `has_delivered_rows: true` with 0 of 100 rows in the topic. In the simulation, the restart of a failed sink had the same effect without a repair.

**Cause.** An owner learns that a topic lacks its confirmed rows only once the sink task has checked the first frame of a subscription. Until then it had no
unconfirmed row, and the sink [no longer counted as failed](stop-ignores-failed-sink.md).

**Fix.** An edge counts as delivered only once the sink task's newest epoch has confirmed a frame of its current subscription (`SinkOutput`). While a claim
withholds all frames, only a repair's new topic delays the stop, so that a cluster which has nothing to deliver does not wait for its claim.

**Test.** `CancelScheduleTest.cancellationWaitsUntilARepairedSinkHasRewrittenItsTopic` and `rowsDoNotCountAsDeliveredWhileAFailedSinkRestarts`. No test covers
a repair during the acquisition of a claim.

**Cost.** A sink task that is held, or has restarted and cannot reach Kafka, delays a stop like any blocked sink even if no row is pending. The stop then
reports undelivered rows.

A [later fix](stop-misses-lost-result-tail.md) covers running sinks, and removes the exception for claims.
