# Kafka deleted the row of a window in the future

**Found by.** An independent tester (a model).

**How it showed.** A window started an hour after its event, and the result topic's `retention.ms` was 10 s. Kafka deleted the row, HTTP
still served it, and the job was `running`.

**Cause.** Braid assumed that a row lives for at most the window size plus the retention after its write. A window in the future, or a
horizon that waits, keeps it for longer. The check for deleted rows made the same assumption in any topic that still had an old record.

**First fix.** Each owner checkpoints a bound on the write time of its oldest unexpired row (`RowWriteTimes`). If Kafka has deleted records up to
that time, the coordinators have the missing rows written again (`LiveRowCheck`). The row was then still missing for 30 s or more, and consumers
got its version twice.

**Second fix.** The coordinators prevent the deletion. `RetentionKeeper` raises `retention.ms` before that row reaches it, and lowers it again
afterwards. The cluster state holds the configured value before the topic changes, so a restart at any step loses nothing. Extensions are powers
of two in milliseconds, so any other value is an operator's. Only the holder of the topic's claim changes it.

Kafka deletes only a prefix of a partition, so keeping one row means keeping all later ones, and one timestamp in the year 9999 would stop all
deletion. The extension is therefore limited to about 25 days. Stamping records with their window's start was rejected, because it has no such
limit, and Kafka 4 refuses timestamps more than an hour ahead.

**Test.** `ResultRetentionIT`, `RetentionPlannerTest`, `RowWriteTimesTest` and
`InputProgressScheduleTest.ownerReportsTheWriteTimeOfAFutureWindowAcrossARestart`. On real processes, `reproductions/reports/future-window-row-deleted`
shows the second fix. `future-window-row-not-rewritten` keeps undoing the extension, so that it still shows the first.

**Cost.** A topic can hold up to 25 more days of rows than its operator has configured. A retention below about 4 minutes is always extended. Each
check takes one more Kafka request.

## Third fix

The limit of 25 days is gone, because it traded a current row for disk space. A submission asks Kafka to validate the highest `retention.ms`, and is refused
if it may not set that. Once an owner has been silent in two checks, the topic's first row counts as live, so the extension continues during its outage.
Doing that from the first check on would change the topic's settings in ordinary recoveries.

**Test.** `RetentionPlannerTest.retentionCoversAWindowInTheFarFuture` and `SecuredKafkaIT.expiringSinkNeedsAlterConfigsOrAnUnlimitedRetention`.

**Cost.** One window in the far future stops all deletion in its topic, which then grows by one compacted row for each key and window.

## Why the rest has no fix

Kafka still deletes the row if no coordinator runs the job when the extension is due, or if a stored job lacks the permission. Only a change of `retention.ms`
prevents that, and in both cases no process can make one. Writing the row again in advance would repeat its version. The row still exists in the job's state, so the first
fix restores it. The promises assume that a result topic retains a key's last row.

A later [review](../known-issues-audit.md#open) rejects this proof for a job that no coordinator runs. An unlimited `retention.ms`, with trimming by `DeleteRecords`, would keep the row, and was not tried.
