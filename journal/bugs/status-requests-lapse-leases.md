# Pipelined status requests made leases lapse

**Found by** an independent tester (a model).

**How it showed.** 48 connections each pipelined 250 requests for the status of a job with 300 aggregate tasks. A worker had no lease for
about 11 s.

**Cause.** Every request put a query into the inbox of the loop that grants leases, and heartbeats waited behind all of them.

**Fix.** A connection has [one request in progress at a time](unread-replies-end-node.md). `SerialQueries` also keeps at most one query in
the coordinator's inbox, so the number of connections does not matter.

**Test.** `EventLoopTest.inboxEntryWaitsForOnlyOneSerialQuery`, and the two tests of pipelined requests in `HttpServerTest`.

**Cost.** Each pending query also waits for the messages that arrive before its turn.
