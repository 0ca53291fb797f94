# A read through a coordinator ignored its timeout

**Found by.** Two independent testers (models).

**How it showed.** A read that had been forwarded to a paused worker waited for up to 245 s.

**Cause.** Every forwarded read got the largest timeout that any read can have.

**Fix.** `ReadForwarder` waits for the read's own `timeout_ms` plus 2 s, and then answers 503.

**Test.** `ForwarderTest.readThroughASilentWorkerEndsNearItsTimeout`, and `forwarded-read-hangs` in `reproductions/http` and
`reproductions/history`.

**Cost.** The coordinator parses the body of a batch.
