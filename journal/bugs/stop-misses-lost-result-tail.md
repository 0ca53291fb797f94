# A stop reported delivered rows although a result partition had lost its tail

**Found by.** The developers (models), as what [an earlier fix](stop-precedes-check-of-topic.md) had left.

**How it showed.** An idle job's broker was killed and lost its result logs. A cancellation then reported `has_delivered_rows: true` with 0 of 100 rows in the topic.

**Cause.** An owner counted an edge as delivered once its sink task had checked the topic at any time in the subscription. An idle task checks again only
every 4 s, and tells no owner that it cannot reach Kafka. While a claim withheld all frames, an edge needed no check at all.

**Fix.** Once its final checkpoints are complete, an owner sends each sink task a frame without rows (`RowFrame.isPositionCheck`). The task confirms it only
after Kafka has reported the expected leader epochs and end offsets. Otherwise it subscribes again, which finds and rewrites lost rows. An edge counts as
delivered only after that confirmation, also under a claim's barrier.

A report from the sink task to the coordinator was rejected, because the coordinator could combine it with an owner's report from before the loss was found.

**Test.** `CancelScheduleTest.cancellationRewritesTheRowsThatAnIdleSinkHasLost` and `rowsDoNotCountAsDeliveredIfAnIdleSinkCannotCheckItsTopic`,
`ClaimScheduleTest.rowsDoNotCountAsDeliveredWhileAClaimWithholdsTheCheckOfTheTopic`, and `reproductions/upgrade/cancel-misses-lost-result-tail`.

`KafkaChangeIT` killed its broker before its cluster's stop, and now does so [after it](../changed-checks.md#the-teardown-of-kafkachangeit).

**Cost.** Row frames have one more byte, and a stop takes one more round trip to Kafka. If Kafka is down or a claim is not acquired, the stop of an idle job
waits as for any blocked sink, and then reports undelivered rows. A loss after the check is, like one after the stop, found when the job resumes.
