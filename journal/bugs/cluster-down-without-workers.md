# `cluster down` reported a clean stop after all workers had died

**Found by** an independent tester (a model).

**Symptom.** The command printed nothing and exited with code 0, although no task had saved what it had published.

**Cause.** It took an empty list of running workers for success. Other incomplete stops, also of `braid cancel`, only printed a
warning.

**Fix.** The command succeeds only if a node has recorded a complete shutdown, or if no process was running. Both commands exit
with code 1 after an incomplete stop.

**Test.** `FinalCheckpointIT.clusterDownFailsAfterAllWorkersWereKilled`. The teardown of the system tests accepts that failure only
if a node was dead or a job was unhealthy before the stop.

**Cost.** Scripts that stop a damaged cluster or cancel a failed job must expect exit code 1.
