# A client without a token can use up a port's connections

**Found by.** The developers (models).

**How it shows.** Beside 2,200 idle connections, a secured worker of 512 MiB disconnected an administrator.

**Cause.** A connection counts toward the limit before it has shown a token.

**Fix.** At the limit, a new connection evicts the oldest one that has shown neither a token nor a node's certificate. On the port for nodes, that is the oldest one
without a completed handshake.

**Test.** `SocketAcceptorTest`, and `reproductions/http/idle-connections-fill-port`.

**Cost.** During a flood, a client must send its first request before as many further connections arrive as the port has unauthenticated ones.
