# An interrupted import or copy leaves a job that waits for good

**Found by:** An independent test.

**How it showed:** After Ctrl-C during `braid submit --import` or `--from URI`, the job stayed `starting`, and `braid status` named no cause.

**Cause:** Only an exception made the command delete the job.

**Fix:** SIGINT and SIGTERM delete the job too. `braid status JOB` names an awaited upload and the way on.

**What remains:** After SIGKILL an operator deletes the job. A repeated command cannot continue the upload, because its files may differ from those whose rows are stored.
Nor can it replace the job by itself, because it cannot tell a dead client from a slow one.

**Test:** `BraidTest.statusNamesAnAwaitedUploadAndHeldTasks` and `ImportIT.signalDuringTheUploadDeletesTheJob`.
