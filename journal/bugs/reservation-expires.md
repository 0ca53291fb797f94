# An empty result topic loses its reservation after 7 days

**Found by:** The developers (models).

**How it showed:** By reading the code. Another cluster could then take a topic that had no row yet.

**Cause:** A reservation consists of two transactional ids, which Kafka expires when they are unused.

**Fix:** The holder of the topic's claim registers both again every hour, also for a cancelled job.

**Test:** `ClaimProtocolTest.holderRenewsTheTopicsReservationEveryHour`.

**Cost:** Two registrations an hour for each sink and coordinator.

**What remains:** A cluster that is down for the whole `transactional.id.expiration.ms` still loses the reservations of its empty
topics. With a sink's permissions, the only lasting evidence would be a record in the topic, which would keep a deleted job's empty topic from
being used again. That was not built. `TopicReservationTest.reservationOutlastsTheExpirationOfItsIds` is expected to fail.
