# A resubmission with empty result topics timed out

**Found by.** An independent tester (a model).

**How it showed.** With 30 ms to the broker, the resubmission of a deleted job with two sinks exceeded the command's timeout of two minutes.
An interrupted submission or a lost response had the same effect.

**Cause.** The [third fix for hidden reservations](leaderless-log-hides-reservation.md) registered 961 ids for each sink, which took 63 s.

**Fix.** It registers 50, which cover a transaction log of Kafka's default size.

**Test.** `reproductions/kafka/resubmission-with-empty-topics-times-out`, `repeated-submission-times-out` and `lost-response-delays-submission`.

**Cost.** A log with more partitions can still hide a reservation. That case of `TopicReservationTest` is expected to fail.

**Replaced.** A [marker in the topic](../topic-reservations.md) has since replaced these ids and their tests, which closes what remained.
