# A submission with many sinks exceeds its request timeout

**Found by:** An independent test, after a lead from a measurement with 31 sinks.

**How it showed:** With 64 sinks and 30 ms to Kafka, the job was stored after 111 s. With 50 ms, `braid submit` failed after 2 minutes, and said that the request may have taken effect.

**Cause:** The coordinator prepares and reserves one topic after another, with four new admin clients for each.

**Fix:** After the first topic, twelve are prepared at once. The first goes alone, so that of two clusters that submit one job, one gets all topics. A longer timeout
would have to change in the command, the forwarding node and the HTTP server, and would delay the report of a silent node.

**Cost:** A submission that a later sink's conflict refuses can leave up to eleven further empty topics, which stay usable by this cluster.

**Test:** `SinkPreparationTest`, and `reproductions/kafka/many-sinks-exceed-submission-timeout`.

**Not examined:** In the run with 30 ms, the job's 257 tasks were on one worker, and a sink still reported `kafka_unreachable` 20 s after the job was stored.
