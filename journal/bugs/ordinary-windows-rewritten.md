# Rows of punctual windows were written twice

**Found by.** An independent tester (a model).

**How it showed.** With a `retention.ms` 5 s above the minimum and no fault, a consumer got up to 7 repeated versions among 450 records, and
the job had two recoveries in 95 s.

**Cause.** [The check for deleted live rows](future-window-row-deleted.md) also found rows that were live only because the horizon normally
lags.

**Fix.** `LiveRowCheck` requests a rewrite only once a live row has outlived the window size plus the retention by a third, plus 30 s.
Raising the minimum of `retention.ms` instead would refuse the topics of existing jobs.

**Test.** `LiveRowCheckTest`. The script is `reproductions/reports/ordinary-windows-rewritten`.

**Cost.** With a `retention.ms` near the minimum, a row can be missing from the topic for that margin, as it could in earlier releases, and
a future window's row returns that much later. `silent-input-repeats-window-rows` therefore waits longer for its repetition. The margin
assumes the default checkpoint interval.
