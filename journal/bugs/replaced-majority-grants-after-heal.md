# Replaced coordinators grant leases again when their partition heals

**Found by:** An independent tester (a model), who reviewed the fix for a [replaced majority](replaced-majority-keeps-granting.md).

**How it showed:** When all links returned at once, the old worker answered version 129 after the new one had answered 20,050,
for 0.4 to 0.7 s (`reproductions/known/replaced-majority-grants-after-heal`).

**Cause:** The old coordinators granted the first heartbeat after Kafka had answered the worker. Their read of the store, which
would have shown the takeover, still waited for a TCP retransmission.

**Fix:** The refusal lasts until the coordinator has read the store, or for 12 s. That exceeds the S3 client's connection timeout
of 5 s and its longest backoff of 2 s. Without a limit, a short Kafka outage would stop publishing for the rest of a store outage.

**Test:** `ReplacedCoordinatorTest.replacedMajorityGrantsNoLeaseIfKafkaAnswersBeforeTheStore`.

**Cost:** If Kafka returns during a store outage, reads and publishing resume up to 12 s later.

**What remains:** If the store returns over 12 s after Kafka, the old side misses the store but not Kafka, which is a known issue.
