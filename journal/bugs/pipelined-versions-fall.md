# Versions fell between replies on a pipelined connection

**Found by** an independent tester (a model).

**How it showed.** A client pipelined reads of one key while its owner restarted. Up to 80 of 4,770 replies had a lower version than the
reply before.

**Cause.** Each read retried on its own schedule, so a later request could be evaluated first. The replies were then written in the order of
the requests.

**Fix.** A connection has [one request in progress at a time](unread-replies-end-node.md). Each read therefore starts after the previous one
has ended.

**Test.** `HttpServerTest.pipelinedRequestIsHandledAfterTheReplyToThePreviousOne`.

**Cost.** The timeouts of pipelined reads add up.
