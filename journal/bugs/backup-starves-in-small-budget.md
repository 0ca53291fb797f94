# A cancellation waited for a backup that got none of a small budget

**Found by** the simulation, in seed 50019528.

**How it showed.** With a budget of 20 KiB/s, a cancellation had not ended after a minute, because one task's backup made no progress.

**Cause.** All backups have the same rank, and poll for the worker's byte budget. The first poll after the debt has fallen wins, and a busy task polls more often than an idle one.

**Fix.** The debt that a store tolerates grows by an eighth of the time that it has waited, so the one that has waited longest goes first.
A real queue would let a store block all others while it waits for something else.

**Test.** `BackupPriorityTest.backupOfAnIdleTaskSharesASmallBudgetWithThatOfABusyOne`. The seed failed just before this change, and passes with it.

**Cost.** The budget's debt can be higher by an eighth of the longest wait. The rate over time is the same.
