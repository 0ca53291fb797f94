# Deleted rows of live windows expired without a report

**Found by.** An independent tester (a model), with `reproductions/connectors/deleted-window-rows-expire-unreported`.

**How it showed.** `DeleteRecords` removed the rows of live windows, which expired before the next check. The topic lacked all 100 keys
for good, and the job was `running`.

**Cause.** The check asked only whether a deleted row was still live. If it did rebuild the sink, the owners discarded the positions of their
expired rows, as they do after an operator's repair.

**Fix.** Each check samples the offsets at which the live rows start (`LiveRowOffsets`). If the next one finds a log start beyond them, and
the topic's retention does not explain that, the job stores a *premature deletion*. The rebuilt sink passes it on to the owners, which report
`expired_rows_lost`.

**Test.** `ExpiredRowLossTest.rewriteAfterAPrematureDeletionReportsTheExpiredWindows` and
`ResultTopicSettingsIT.deletionIsPrematureIfItRemovesALiveRowWithinTheRetention`.

**Cost.** Every 30 s, each coordinator makes five more Kafka requests for each sink of a view with a retention, and collects the job's
statistics. The report covers all windows that have expired since the sink's last rebuild, even if every deleted live row was written again.

## What remains

The rows are reported, but not restored, since no task has them. Delaying each expiry until a check has seen its rows would restore them, but
Kafka and the coordinators could then stop expiry. That was not built.

At first the samples were only in a coordinator's memory, so a restart of all coordinators hid a deletion (the script's `--restart-coordinator`). The
cluster state now holds one sample for each topic (`TopicRetention`), which [each check renews](trimmed-expired-rows-count-as-loss.md). `ResultRetentionIT` tests that.
Deriving the answer from the owners' checkpoints was rejected: they cannot tell which partition got a row, so routine retention on a sparse
partition would degrade the job.

An ordinary rewrite first [discarded the positions of expired rows](truncation-below-rewrite-goes-unreported.md).
