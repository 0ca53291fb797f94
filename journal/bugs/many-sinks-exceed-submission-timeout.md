# A submission with many sinks exceeds its request timeout

**Open.** It was a lead from a measurement with 31 sinks.

**How it showed:** With 64 sinks and 30 ms to Kafka, the job was stored after 111 s. With 50 ms, `braid submit` failed after 2 minutes, and said that the request may have taken effect.

**Cause:** The coordinator prepares and reserves one topic after another, with four new admin clients for each.

**No fix was built.** Parallel preparation would create and reserve the later topics of a submission that an earlier sink's conflict refuses. A longer timeout
would have to change in the command, the forwarding node and the HTTP server, and would delay the report of a silent node.

**Test:** `reproductions/kafka/many-sinks-exceed-submission-timeout` is expected to fail.

**Not examined:** In the run with 30 ms, the job's 257 tasks were on one worker, and a sink still reported `kafka_unreachable` 20 s after the job was stored.
