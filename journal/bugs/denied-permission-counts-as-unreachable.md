# A denied permission was reported as an unreachable Kafka

**Found by:** An independent tester (a model).

**How it showed:** A job lost `DescribeConfigs` on its input topic. It was `degraded` with the right message, but with the cause `kafka_unreachable`.

**Cause:** Only failed fetches were classified. Every failed request for offsets counted as unreachable.

**Fix:** The connector classifies both kinds of failure in the same way.

**Test:** `SecuredKafkaIT.revokedPermissionOfAnOffsetRequestIsReportedAsRefused`, and `reproductions/connectors/denied-permission-counts-as-unreachable`.

**Cost:** None.
