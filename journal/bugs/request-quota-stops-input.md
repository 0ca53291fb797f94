# A tight request quota stalls a job

**Open.** An independent tester (a model) found it. No fix was tried.

**How it showed:** Under `request_percentage=1`, a job counted 0 to 451 of 900 events in 45 s, while an ordinary consumer kept up. With a quota of 3 it kept up too.

**Cause, from the code:** Kafka answers a throttled fetch without records. Braid then suspends only that class of requests, while its requests for offsets, metadata
and markers keep the quota exceeded. `MarkerReader` ignores the throttle, so a sink reports its timeout as `kafka_unreachable`.

**Measured later:** In one run of a build that logged each response, four workers still sent 17 requests a second while every response had the longest throttle, 1 s.
`Metadata` and `ApiVersions` made up half of all requests. The throttle lifted about every 12 s, so that run kept up. It also had one recovery for a lost worker, probably through [another bug](request-quota-revokes-worker.md).

**Test:** `reproductions/connectors/request-quota-stops-input` is expected to fail. Its threshold depends on the broker's speed.
