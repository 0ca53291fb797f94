# A tight request quota stalls a job

**Open.** An independent tester (a model) found it. One cause is fixed, but the job still stalls.

**How it showed:** Under `request_percentage=1`, a job counted 0 to 451 of 900 events in 45 s, while an ordinary consumer kept up. With a quota of 3 it kept up too.

**Cause, from the code:** Kafka answers a throttled fetch without records. Braid then suspends only that class of requests, while its requests for offsets, metadata
and markers keep the quota exceeded. `MarkerReader` ignores the throttle, so a sink reports its timeout as `kafka_unreachable`.

**Measured later:** In one run of a build that logged each response, four workers still sent 17 requests a second while every response had the longest throttle, 1 s.
`Metadata` and `ApiVersions` made up half of all requests. The throttle lifted about every 12 s, so that run kept up. It also had one recovery for a lost worker, probably through [another bug](request-quota-revokes-worker.md).

**Attempt:** A worker's probes added four requests a second to a class that sends three under the longest throttle, so that queue grew without a bound. A worker now
sends no probe within a second of a throttled response, which already counts as an answer (`InputQuotaIT.probesDoNotQueueAtAThrottlingBroker`). That change was kept, but
under a quota of 0.3 the job still counted nothing in 45 s. Suspending all request classes would let one throttle delay the others, and was not tried.

**Test:** `reproductions/connectors/request-quota-stops-input` is expected to fail. Its threshold depends on the broker's speed.
