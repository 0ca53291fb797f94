# Closed connections with pipelined long polls fill a port

**Found by:** An independent tester (a model).

**How it showed:** Clients sent two long polls on a connection, closed it, and connected again. After they had gone, 40 of 40 requests failed.

**Cause:** A connection is not read while it holds a further request, so the node does not see its end, and [cannot evict it](closed-long-polls-fill-port.md).

**Fix:** None was tried, for lack of time. The bug is open. Reading on would need a new bound on buffered requests.

**Test:** `reproductions/connectors/pipelined-long-polls-fill-port` is expected to fail.
