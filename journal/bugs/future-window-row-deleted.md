# Kafka deleted the row of a window in the future

**Found by.** An independent tester (a model).

**How it showed.** A window started an hour after its event, and the result topic's `retention.ms` was 10 s. Kafka deleted the row, HTTP
still served it, and the job was `running`.

**Cause.** Braid assumed that a row lives for at most the window size plus the retention after its write. A window in the future, or a
horizon that waits, keeps it for longer. The check for deleted rows made the same assumption in any topic that still had an old record.

**Fix.** Each owner checkpoints a bound on the write time of its oldest unexpired row (`RowWriteTimes`). If Kafka has deleted records up to
that time, the coordinators have the missing rows written again (`LiveRowCheck`).

**Test.** `InputProgressScheduleTest.ownerReportsTheWriteTimeOfAFutureWindowAcrossARestart`, `RowWriteTimesTest` and
`ResultTopicSettingsIT`.
On real processes, `reproductions/reports/future-window-row-not-rewritten` shows the fix, and `future-window-row-deleted` what remains.

**Cost.** While a view has such a row, its sinks restart and read their topic after each deletion, for each coordinator at most once in a
hundredth of the topic's retention.

## What remains

The row is missing from its deletion until the next check, 30 s later, or until that interval and the
[margin for the normal lag of expiry](ordinary-windows-rewritten.md) have passed. A consumer then gets its version a
second time. Only `retention.ms=-1` prevents both.

Kafka deletes only a prefix of a partition, so keeping one row means keeping all later ones. Stamping records with their window's start, or
raising `retention.ms` automatically, would let a single timestamp in the year 9999 stop all deletion in that partition. By default, Kafka 4
also refuses timestamps more than an hour ahead. Both options were rejected by this reasoning, and not built.
