# A coordinator's connections filled every worker's port

**Found by.** An independent tester (a model).

**How it showed.** After one task's outage, each worker had 2,048 idle connections from the coordinator, and closed every new one.

**Cause.** Each forwarded read took a connection, with a limit of 8,192, and so did each of its probes. The JDK's pool kept them all alive.

**Fix.** A coordinator forwards at most 160 reads at once to one worker, and a new one evicts the one that has waited longest. Overlapping
probes of a node share one request.

**Test.** `ForwarderTest.readThatHasWaitedLongestGivesItsConnectionToANewOne`, and `reproductions/http/forwarded-reads-fill-ports`.

**Cost.** Beyond that number, waiting reads get 503 before their timeout.
