# Silent input makes a sink repeat the rows of windows

**This bug is open.**

**Found by.** An independent tester (a model), with `reproductions/connectors/silent-input-repeats-window-rows`.

**How it shows.** The input is silent for longer than the result topic's `retention.ms`, which by default is over 7 days. A consumer then gets
the rows of all unexpired windows again, with the same versions and values.

**Cause.** Silence stops expiry, so Kafka deletes current rows, and Braid writes them again. It is the same conflict as with a
[window in the future](future-window-row-deleted.md#what-remains).

**Why it is not fixed.** After the deletion, the row is either missing or repeated, and a repeated row does less harm. Only
`retention.ms=-1` prevents the deletion. Requiring that would refuse topics that earlier releases created, and Braid would have to delete
expired rows itself, with a permission that it does not ask for. No fix was built.

**Test.** `ResultTopicSettingsIT.topicThatWouldDeleteTheRowOfAFutureWindowIsReported` is the expected failure for the shared cause.
