# A sink that is added on a copy fences the original's sink of that name

**Found by:** An independent tester (a model).

**How it showed:** Both clusters got a sink named `results`, with different topics. All sink tasks of the original failed.

**Cause:** The transactional id consisted of the job's and the task's names, which both clusters share.

**Fix:** The transactional id of an added sink ends with the id that its topic had at the update. Stored sinks keep theirs, so
that they can end their predecessors' transactions.

**Test:** `AddedSinkWriterIT`.

**Cost:** One optional field in the stored job.
