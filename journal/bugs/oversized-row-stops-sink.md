# One row above `max.message.bytes` stopped its sink

**Found by.** The developers (models), with `reproductions/known/oversized-row`.

**How it showed.** The sink task failed, and its other keys got no rows until a repair.

**Cause.** A sink could only confirm a whole frame, and skipping the row would have left an old last record without a report.

**Fix.** The sink leaves out each row above the topic's limit, and names it in the frame's confirmation. The owner keeps the key as unconfirmed
(`RejectedRows`), so checkpoints hold it, its window does not expire, and a cancellation reports undelivered rows. The job is `degraded` with the
key and the needed size. The owner sends the row again every 10 s, but never while it is in flight, which could repeat a version.

**Test.** `OversizedRowTest`, `RejectedKeyLimitTest`, `ResultWriterIT.sizeLimitIsExactlyThatOfTheBroker` and
`RepairIT.rowAboveTheMessageSizeIsReportedUntilTheLimitIsRaised`.

**Cost.** The confirmation has a new field. The keys stay in memory, so a sink task that rejects over 100 keys within a minute still fails with the cause.
