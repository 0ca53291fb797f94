# Silent input makes a sink repeat the rows of windows

**Found by.** An independent tester (a model), with `reproductions/connectors/silent-input-repeats-window-rows`.

**How it shows.** The input is silent for longer than the result topic's `retention.ms`, which by default is over 7 days. A consumer then gets
the rows of all unexpired windows again, with the same versions and values.

**Cause.** Silence stops expiry, so Kafka deletes current rows, and Braid writes them again. It is the same conflict as with a
[window in the future](future-window-row-deleted.md#why-the-rest-has-no-fix).

**Fix.** The coordinators extend the topic's retention, with the cost and the limits that are described there.

**Test.** `ResultRetentionIT` and `RetentionPlannerTest`. The script no longer shows a repetition.
