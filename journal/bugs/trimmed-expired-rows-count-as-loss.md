# A deletion of only expired rows was reported as a loss after a restart

**Found by.** An independent tester (a model).

**How it showed.** `DeleteRecords` removed rows of long-expired windows while the cluster was stopped. The job became `degraded` with `expired_rows_lost`.

**Cause.** [The stored sample](deleted-window-rows-expire-unreported.md) of the live offsets was renewed once an hour, so rows that had expired since counted as live.

**Fix.** A check stores its sample if the live offsets have moved and the stored one is 20 s older. The stored sample is thus about as precise as the one in memory.
Trusting only the sample after the restart would hide rows that were live at the stop and expired before the first check.

**Test.** `RetentionPlannerTest.onlyRowsThatWereLiveAtTheLastCheckCountAsLostAfterARestart` and `reproductions/upgrade/trimmed-expired-rows-count-as-loss`.

**Cost.** Each result topic whose windows are expiring causes a write of the cluster state about every 30 s, instead of every hour.

**What remains.** A deleted row still counts as lost if it expired after the last stored sample.
`RetentionPlannerTest.rowsThatExpiredAfterTheLastSampleDoNotCountAsLost` is expected to fail.

**Why the rest has no fix.** Take a window that is live at one check, and both expired and deleted at the next. If the deletion came first, a consumer that needed the row has lost it, and the job must say so. If the expiry came first, nothing is lost.
Kafka records no time for a deletion, and the next check reads the same log start offset and the same horizon in both histories. More frequent checks only shorten the interval, and none runs while the coordinators are down.
Braid reports the loss, because the other choice would hide a real one. The report needs a deletion before the topic's own `retention.ms`, so Kafka's ordinary retention never causes it.
