# A Kafka stall during a store outage stops publishing for 12 s more

**Open.** An independent tester (a model) found it.

**How it showed:** Kafka stalled for 3 s while the store was down. All keys stayed `unavailable`, and the result topic got no row, for 12 s after Kafka had returned.

**Cause:** This is the cost of the [fix for replaced coordinators](replaced-majority-grants-after-heal.md). A coordinator cannot tell these two faults from a network partition
that has just healed, beyond which a takeover may have replaced it. Without the wait, versions fell in that case, which is worse.

**Test:** `reproductions/faults/kafka-stall-in-store-outage` is expected to fail.
