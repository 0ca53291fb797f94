# A repeated `braid cluster down` reported success

**Found by.** An independent tester (a model).

**How it showed.** After a worker was killed, the first `cluster down` exited with 1 and the second with 0. With all nodes killed, the first did.

**Cause.** The command took a cluster without running nodes for one that had stopped in order.

**Fix.** It always reads the outcomes that the nodes have stored.

**Test.** `FinalCheckpointIT.clusterDownFailsAfterAllWorkersWereKilled`, and `reproductions/upgrade/repeated-cluster-down-reports-success`.

**Cost.** It also exits with 1 for a cluster that an earlier release has stopped, because those store no outcome.
