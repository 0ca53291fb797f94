# One coordinator without the store made commands fail, and SIGTERM skip its drain

**Found by** an independent tester (a model).

**Symptom.** With one of three coordinators cut off from the store, 4 of 30 commands through a worker got 503, and a worker exited
without a drain.

**Cause.** A worker forwarded to the first coordinator that was ready, which one without the store still is. The drain on SIGTERM
used that path, and gave up after its first failure.

**Fix.** A worker prefers a coordinator that reaches the store for commands. Its exit request goes to all coordinators, with every
heartbeat.

**Test.** `ForwarderTest.commandPrefersTheNodeThatReachesTheStore`.

**Cost.** One internal route, and a second round of probes during a store outage.
