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

A [review](../known-issues-audit.md) objected that a coordinator could have acted earlier, with an unlimited `retention.ms` and trimming by `DeleteRecords`. That keeps the row, but
breaks another promise, and so does any other earlier action.

The manual promises that no tombstone follows an expired window's last row, and that [Kafka deletes that row after the topic's `retention.ms`](../../docs/windows.md#retention). It also promises that
an operator's value [takes effect](../../docs/kafka.md#result-topics), and is extended only while an unexpired row nears it. Releases before 0.5.0 promised the same, and an operator may rely on it to have data deleted.

Take a healthy job whose topic has an expired window's row, and a later row of a live window. All nodes crash. In one history they never return, as when the machines are discarded.
In the other they return after an outage of any length, and the live window has not expired, because it lies in the future or its input is a backlog.
The histories are identical up to the crash, so Braid leaves the same records and settings in both. Only Kafka acts afterwards, and it has one retention for all records of the topic.

| What Braid leaves | First history | Second history |
| --- | --- | --- |
| A finite `retention.ms`, however far it is extended | Kafka deletes the expired row. | A long enough outage deletes the live row. |
| An unlimited `retention.ms`, or the policy `compact` alone | The expired row stays forever, since no node is left to trim it. | The live row stays. |
| A timestamp in the far future on each row | The same as an unlimited retention, since a row is written while its window is live. | The live row stays. |

Trimming each row as it expires would leave no expired row at the crash, but consumers that lag would lose a window's last row, which the retention is there to keep.
A longer finite extension changes only the length of the outage that shows the issue.

Braid keeps the promise of deletion, because its breach is permanent, while the live row is written again after the restart. The other choice would also need the permission `Delete`,
which lets Braid delete the whole topic and which no release has asked for, so stored jobs would keep the issue anyway.

An audit proposed to extend the retention to the end of the latest live window when a job stops. No window expires while its job is stopped, so every row that is live at the stop is still live after it, and no finite value covers that.
A crash also runs no such step. `RetentionPlannerTest.retentionOutlastsAStopOfTheJob` is the expected failure.
