# A stored change got a 503 without `may_take_effect`

**Found by:** An independent tester (a model).

**How it showed:** Another client had left a large reply unread. A submission was stored, but got a plain 503, so `braid submit` repeated it and reported that the job already existed.

**Cause:** A node that had no memory for a reply replaced it after the handler had run, whatever the request was. A forwarding node did the same.

**Fix:** In both places, the replacement has `may_take_effect` unless the method is GET.

**Test:** `HttpServerTest.commandWhoseLargeReplyIsRefusedMayTakeEffect`, `ForwarderTest.replyAboveTheMemoryLimitIsDiscarded`, and `reproductions/connectors/applied-change-gets-plain-503`.

**Cost:** A batch read is a POST, so its 503 has the field too, although it changes nothing.
