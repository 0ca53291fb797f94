# A stalled reader holds a node's budgets for bodies and replies

**Found by:** The developers (models), while fixing the [limit on connections](pipelined-long-polls-fill-port.md).

**How it showed:** In a unit test, one client that did not read a large reply made every other reply over 1 KiB a 503, also of commands. Incomplete bodies, or long polls with padded
bodies, did the same to every request with a body. A read token sufficed, and the effect lasted up to 5 minutes for each request.

**Cause:** Both budgets refused the newcomer, although the client decides how long a reservation lasts.

**Fix:** `ClientBudget` evicts the oldest reservations of reads. A command evicts at once, and a read after 1 s, so that a burst of healthy reads does not abort its own replies.
An evicted long poll ends as at its timeout.

**Cost:** While a budget is full, a slow client can lose a reply that it has been receiving for over 1 s. A client that renews its reservations every second still causes 503s for other reads.

**Test:** `HttpServerTest.unreadReplyOfAReaderIsEvictedByACommandAtOnceAndByAReadLater`, `bodiesOfWaitingPollsAreEvicted` and `incompleteBodyIsEvictedWithARefusal`.

## Without a token

An independent test then got 31 of 50 batch reads refused, by renewing incomplete bodies for `GET /healthz`. A public route ranked like a read. It now buffers no body, and
a read evicts its replies at once. `HttpServerTest.bodyOfAPublicRouteIsNotBuffered` and `unreadReplyOfAPublicRouteIsEvictedByAReadAtOnce` show that.
Nothing evicts the stalled body of a command before the idle timeout, but that takes an admin token.
