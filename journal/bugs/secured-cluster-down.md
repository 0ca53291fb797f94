# `cluster down` wrote no final checkpoints on a secured cluster

**Found by** an independent tester (a model).

**Symptom.** The command waited 15 s, warned, and exited with code 0. Published rows were lost once Kafka had deleted their input.

**Cause.** It called a route that only nodes may use, and took the 403 for a lack of progress.

**Fix.** The route is gone. The command sends SIGTERM, on which the coordinators stop all jobs, and reads the outcome from a file
in each node's data directory.

**Test.** `FinalCheckpointIT.securedClusterStopsWithoutAToken`.

**Cost.** The command cannot get final checkpoints from the nodes of an earlier release, and reports that as a failure.
