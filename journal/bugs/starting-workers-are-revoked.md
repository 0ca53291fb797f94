# Starting workers of a large cluster were revoked before their first heartbeat

**Found by** the run with 2,000 workers.

**How it showed.** Fifteen workers restarted together on one small machine, which had lost a third of its CPU time to its host. Five were revoked 1 to 2 s after they had logged their join, and went into quarantine.

**Cause.** A new session had 5 s from its last join request to its first heartbeat. In that time a cold JVM must decode and apply the placements of 40,000 tasks.
Each revocation also holds back rebalancing and the moves of slow sources.

**Fix.** Among 128 or more workers, a session without tasks has 15 s for its first heartbeat. It gets no task before it has a lease, so nothing waits for it. The five had learned of their revocations within 9 s of their starts.

**Test.** `LargeClusterTest.startingWorkerKeepsItsSessionThroughASlowStartButNotForever`.

**Cost.** A worker that dies while it joins is listed for 10 s longer, unless it restarts.
