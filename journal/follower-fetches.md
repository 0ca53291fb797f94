# Fetching from followers

Braid reads from a follower only [while the leader is overdue](slow-sources.md#one-fetch-in-flight), which was added after this review. It refuses `client.rack` in its Kafka settings. The setting would save the traffic between zones, but no latency. This is a review of the code, and that setting was not built.

| What relies on the leader | With a follower |
| --- | --- |
| `PartitionFetcher` takes a diverging epoch in a response as a truncation. A sink's scan then compares all rows, and a source stops. | A replica that lags, or has yet to truncate, can give that answer for an intact partition. Each one would need the leader's confirmation. |
| A partition's records stop only if its leader does, and Kafka then elects another one. | A follower that is cut off from its leader keeps answering with no records. The leader names only in-sync replicas ([KAFKA-14372](https://github.com/apache/kafka/pull/12877)), but by default a replica stays in sync for 30 s. P3 allows 2 s. |
| A record is readable as soon as it is acknowledged. | A follower learns the high watermark in a later fetch, so each event is fresh one replication round later. |
| A sink's marker reads and scans prove what the partition holds (R10). | They would have to stay on the leader. |

A safe design would read only input from a follower, and return to the leader at any error or divergence, or when the follower is 500 ms behind an end offset of the leader.
It needs a second target in the shared fetches of each broker, and tests of elections and cuts with three brokers. The simulation has no followers, so it could check none of that.
