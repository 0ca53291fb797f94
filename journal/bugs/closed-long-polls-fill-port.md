# Long polls of closed connections filled a worker's port

**Found by:** An independent tester (a model).

**How it showed:** Twenty clients closed their long polls after 200 ms, and asked again. After 2,048 of those, the worker closed every new connection until the polls had timed out.

**Cause:** A server cannot tell a closed connection from one whose client has only ended its output. Each kept its place in the connection limit while its read waited.

**Fix:** At that limit, a new connection evicts one whose client has ended its output, as it does one that has shown no token.

**Test:** `SocketAcceptorTest.newConnectionAtTheLimitEvictsAHalfClosedOne`, and `reproductions/connectors/closed-long-polls-fill-port`.

**Cost:** At the limit, a client that has ended its output and still waits can lose its reply.
