# An empty result topic loses its reservation after 7 days

**Found by:** The developers (models).

**How it showed:** By reading the code. Another cluster could then take a topic that had no row yet.

**Cause:** A reservation consists of two transactional ids, which Kafka expires when they are unused.

**Fix:** The holder of the topic's claim registers both again every hour, also for a cancelled job.

**Test:** `ClaimProtocolTest.holderRenewsTheTopicsReservationEveryHour`.

**Cost:** Two registrations an hour for each sink and coordinator.

**What remains:** A cluster that is down for the whole `transactional.id.expiration.ms` still loses the reservations of its empty
topics. `TopicReservationTest.reservationOutlastsTheExpirationOfItsIds` is expected to fail.

**Attempt:** A prototype let the sink commit its empty transaction in partition 0 even if that was empty. Consumers never get a transaction marker, but it raises the
end offset for good, and a submission refuses such a topic. That refusal also hit the topic's own cluster: a deleted job that had written no row could not be submitted
again (`reproductions/kafka/resubmission-with-empty-topics-times-out --no-delay`). So the prototype was discarded.

An exception for the holder would need proof that the topic never had a row. The offsets give none, since every start of a sink task adds a marker to a partition that is
not empty, and Kafka deletes old markers and rows alike. A wrong proof would lower versions. A consumer group's offsets expire after 7 days too, and a sink needs no permission to change topic settings.

**Replaced.** A [marker in the topic](../topic-reservations.md) has since replaced these ids and their tests, which closes what remained.
