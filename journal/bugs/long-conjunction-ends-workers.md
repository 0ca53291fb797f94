# A long chain of `AND` ended every worker

**Found by:** A run of all scripts in `reproductions/`. Two of them use a `WHERE` of 4,000 comparisons only to slow a job down, and ended in errors of their own.

**How it showed:** The job was accepted. At its first record the worker ended with a `StackOverflowError`, and took the other jobs' tasks with it. Release 0.5.0 has no columnar path.

**Cause:** The columnar path makes each comparison a level of a tree of selections, and counted that tree recursively, with eight stack frames for each level.
The limit of 64 levels of operators does not apply, since a chain of `AND` is one level. Each selection also takes 1 KiB in every source task.

**Wrong guess:** Both scripts send large Kafka batches to a small heap, so the known issue about those was suspected first. The worker's log showed the stack.

**Fix:** A job with more than 256 selections takes the general path, which evaluates a chain in a loop.

**Test:** `ColumnarEvaluatorTest.longConjunctionTakesTheGeneralPath`, `connectors/large-record-starves-behind-backlog` and `kafka/refused-response-delays-other-job`.

**Cost:** Such a job has the speed of release 0.5.0. The main job has fewer than 20 selections.
