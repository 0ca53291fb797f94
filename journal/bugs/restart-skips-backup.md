# A task that was down at its backup's phase skipped a whole interval

**Found by.** A review, and an independent test.

**How it showed.** After an outage of 4 s, an owner's backups were 20 minutes apart. In a large job that is 40 minutes, more than the 30 minutes of input that the manual asks for.

**Cause.** A new epoch always waited for the next phase.

**Fix.** If the stored refresh precedes the last phase, one is due from the start. Making that past phase the due time was rejected: after a resumption every task would be overdue at once,
and an overdue refresh cannot be postponed. Now the usual postponement spreads them.

**Test.** `BackupTest.refreshThatWasDueDuringAnOutageFollowsTheRestart`.
