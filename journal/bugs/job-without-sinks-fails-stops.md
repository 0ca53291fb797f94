# A cancelled job without sinks made stops fail

**Found by.** An independent tester (a model).

**How it showed.** The tester gave a lead from the code, which a unit test confirmed. After an upgrade, every stop would report missing rows for such a job.

**Cause.** Earlier releases never confirmed the delivery of rows, and [stops now count cancelled jobs](stop-ignores-incomplete-cancelled-job.md).

**Fix.** A job without result topics has no undelivered rows.

**Test.** `JobDefinitionTest.cancelledJobWithoutSinksHasNoUndeliveredRows`.

**Cost.** None.
