# An export whose requests time out floods a slow link

**Found by:** An independent tester (a model), in the fix for [repeated queries](export-floods-worker-link.md).

**How it showed:** At 20 Mbit/s between two workers, an export with `timeout_ms=200` stopped advancing, and another job's `complete_through` was 8 s old. With the default timeout, both were fine.

**Cause:** A probe protected only one read. After its timeout, the client's next request started a new read, whose page was queued behind the discarded one. Batch reads did the same.

**Fix:** The asking side remembers the remote endpoints that have a query of a timed-out read (`AbandonedQueries`). Until a later probe returns from one, each new read
starts with a probe. A read that has started so does not mark the endpoint again, since its extra round trip could otherwise make all later reads time out.

**Test:** `ReadRetryTest.readsThatTimeOutSendAtMostTwoQueriesPerRoundTrip`. In `reproductions/core/timed-out-exports-flood-link`, the other job's highest age fell from 11.4 to 1.1 s.

**Cost:** One round trip for the reads that follow such a timeout. An export whose timeout is below a page's time still discards most of its pages.

**A regression of this fix:** An independent tester (a model) found in the code that a long poll which ended normally marked the endpoint, if its last query was over 50 ms old.
At a round trip of 50 to 100 ms, the next read with a short timeout then spent it on the probe. A read now marks no owner that has answered its previous queries (`PendingRead`).
`ReadRetryTest.readStartsWithItsQueryAfterALongPollThatGotReplies` fails without that.

**Left as it is:** An owner drops a loading page whose query has not been repeated for 1 s. By the code, the next probe that returns repeats the query, so no read waits in vain.
If both the round trip and every load of the page take over 1 s, the request times out.
