# Closed connections with pipelined long polls fill a port

**Found by:** An independent tester (a model).

**How it showed:** Clients sent two long polls on a connection, closed it, and connected again. After they had gone, 40 of 40 requests failed.

**Cause:** A connection is not read while it holds a further request, so the node does not see its end, and [cannot evict it](closed-long-polls-fill-port.md).

The same mistake had more forms: a connection that had shown any token was never evicted, so idle connections filled a port too. So could the idle pool of a
worker that had forwarded a burst of status requests.

**Fix:** Every HTTP connection is evictable, in the [order](../../docs/security.md#connections) of `EvictionOrder`. Reading on behind a pipelined request would have noticed the
close, but not helped against open connections. A fixed reserve for admin tokens would have left other readers locked out, and cannot be applied before the handshake.

**Cost:** One uncontended lock for each request. At the limit, a long poll or an idle connection of the busiest address is closed, where the new one was.

**Test:** `HttpServerTest.closedConnectionsWithPipelinedPollsLockOutNobody` and `idleConnectionsOfAReaderLockOutNobody`, `EvictionOrderTest`, and
`reproductions/connectors/pipelined-long-polls-fill-port`.
