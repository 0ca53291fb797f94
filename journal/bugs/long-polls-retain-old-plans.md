# Waiting reads retained old copies of a plan

**Found by:** An independent tester (a model), in the [first fix](reads-retain-old-plans.md).

**How it showed:** A worker with 256 MiB and six long polls a second exited with a full heap after 81 s. Its job had a retention, 16 sinks and a plan of 7 MB.

**Cause:** Each write of a job's definition gave every node a new copy of its topology, and each waiting read kept the copy of its start.

**Fix:** A new cluster state keeps the earlier topology object if its stored text is unchanged.

**Test:** `JobDefinitionTest.statesShareATopologyUntilItChanges`, and `reproductions/core/long-polls-retain-old-plans`.

**Cost:** One comparison of that text for each such write.
