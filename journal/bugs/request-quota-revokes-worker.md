# A request quota got healthy workers revoked

**Found by.** An independent tester (a model), as a lead: one run under a [tight request quota](request-quota-stops-input.md) had a `worker_lost` recovery.

**How it showed.** With `request_percentage=1` for four periods of 10 s, two of six workers were revoked because they "cannot reach Kafka". A run with
four workers and eight partitions had ten silences of over 2 s, but no revocation, and neither had two runs with a constant quota.

**Cause.** A probe waits behind the other requests of its throttled class, so a worker reported a silence while the broker answered it.

**Fix.** A probe also counts as answered if one of its brokers has sent a throttled response in the last second.

**Test.** `InputQuotaIT.throttledResponsesAnswerAProbeThatIsStillQueued`, and `reproductions/connectors/request-quota-revokes-worker`.

**Cost.** A worker that is cut off while it is throttled loses its tasks up to 1 s later.

**Not tested.** A broker whose `quota.window.size.seconds` exceeds the default of 1 throttles for longer, which this fix may not cover.
