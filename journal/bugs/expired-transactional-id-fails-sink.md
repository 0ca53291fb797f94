# A sparse sink failed at the sixth expiration of its transactional id

**Found by** an independent tester (a model).

**How it showed.** A sink got no row for longer than `transactional.id.expiration.ms`, six times. It then failed, and blamed a second
cluster that did not exist. `reproductions/kafka/expired-transactional-id-fails-sink` shows it on real processes.

**Cause.** `OtherWriterDetector` counted `INVALID_PRODUCER_ID_MAPPING` as a fence, but that is Kafka's answer for an expired id.

**Fix.** Only a raised epoch counts as a fence. After an expiration, the sink initializes its producer again.

**Test.** `OtherWriterDetectorTest`.

**Cost.** None. Another writer causes that error only when it takes a new producer id, once in 32,000 transactions.
