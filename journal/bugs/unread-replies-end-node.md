# A client without a token ended a node by not reading replies

**Found by** an independent tester (a model).

**How it showed.** About 700 connections each pipelined 5,000 requests for `/healthz` and read nothing. The node ran out of direct memory
within a minute.

**Cause.** The server stopped reading a socket whose replies were not read, but still answered every request that it had already read.
Replies below 1 KiB count against no budget, so each connection held about 780 KB.

**Fix.** `PausableRequestDecoder` decodes the next request only after the socket has accepted the previous reply, and in a new task of the
event loop. A connection therefore holds one reply and one socket read of at most 16 KiB. The idle timeout now also counts writes, because a
connection with buffered requests is not read.

**Test.** `HttpServerTest.noRequestIsHandledWhileTheSocketHasNotAcceptedThePreviousReply`. It replaces a test of the budget for replies that
wait behind an earlier one, since no reply does that any more.

**Cost.** Pipelined requests no longer overlap, and each reply takes its own write. A read that waits for a recovering key delays the start
of the later requests on its connection.
