# After an upgrade, exports of a view with a retention wait for its sinks

**Status.** Open.

**Found by.** An independent tester (a model), in the fix for [result records lost before an upgrade](result-loss-precedes-upgrade.md).

**How it showed.** After a plain upgrade from f62751a, every export got 503 for 20 to 22 s with 3 million rows, against 2.6 s before that fix. No answer was wrong.
By the code, reads of the sealed windows are `unavailable` for as long.

**Cause.** A checkpoint of version 1 or 2 does not bound its epoch's horizon, so any sealed window may have been answered as expired. The owner refuses those windows, and all
exports, until its own horizon reaches the seal (`WindowExpiry.isSettled`). The horizon passes no unconfirmed key (R13), and the fix makes every row unconfirmed.

**Rejected by reasoning.** None of these was implemented.

- Serving the sealed windows could return an expired one.
- Raising the horizon before the comparison would discard rows that the topic may lack, without a report. That is a part of the bug that the comparison fixes.
- Answering `expired` while keeping the rows would expire a window before its last row is in the topic. It also needs a second horizon in checkpoints, backups and the
  cluster state, or a rebuilt owner could return the window.
- Undoing the comparison would trade one wait for lost rows.

**Test.** `reproductions/upgrade/topic-comparison-blocks-exports --open-transaction` is expected to fail. It blocks the comparison for about 45 s, in place of the 3 million rows.
The first export succeeded after 44 s, and after 1.5 s without the comparison.
