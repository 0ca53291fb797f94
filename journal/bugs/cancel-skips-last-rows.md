# A cancellation left the last rows out of the result topic

**Found by** an independent tester (a model).

**Symptom.** With a commit interval of 10 s, HTTP had served version 30, and the topic stayed at version 4.

**Cause.** The final checkpoints did not wait for the sinks, nor for the rows of partial tasks that were still on their way to an
owner.

**Fix.** A stop also waits until [every owner has delivered its rows](../final-checkpoints.md#the-protocol). Sinks skip their
commit interval meanwhile.

**Test.** `CancelScheduleTest.cancellationWaitsUntilTheLastRowsAreInTheTopic`.

**Cost.** A new stored phase. A blocked sink delays a cancellation [by 45 s](blocked-sink-delays-cancellation.md). A key's last row can follow the previous
one sooner than the commit interval.
