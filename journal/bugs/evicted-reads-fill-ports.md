# Evicted forwarded reads filled every worker's port

**Found by.** An independent tester (a model), in the fix of forwarded reads.

**How it showed.** 500 long polls through a coordinator filled both workers' ports in 24 s.

**Cause.** The coordinator evicts a read by closing its connection. The worker took that for a half-close, and kept the socket until the
read's timeout.

**Fix.** A connection that has carried a node's request closes when its input ends.

**Test.** `HttpServerTest.requestThatANodeAbandonsKeepsNoConnection`, and `reproductions/http/evicted-reads-fill-ports`.

**Cost.** None.
