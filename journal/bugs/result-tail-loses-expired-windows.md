# A result partition's lost tail took the rows of expired windows

**This bug is partly fixed.**

**Found by.** The developers (models). `reproductions/known/result-tail-lost` shows it.

**How it showed.** After a broker's power loss, 200 of 340 committed windows had no row in the topic, and the job was `running`.

**Cause.** An owner discards a window once the sink has confirmed its last row, and a rewrite sends only current rows.

**Fix.** Owners checkpoint where the rows of expired windows lie (`ResultLossDetector`). If a [truncation](../result-truncation.md) reaches
them, the job is `degraded` with `expired_rows_lost` until an operator accepts the loss.

**Test.** `ExpiredRowLossTest`. Its `lostRowOfAnExpiredWindowIsWrittenAgain` is the expected failure.

**Cost.** A window expires only once two checkpoints know where its last row is.

## What remains

The rows are not restored. No task has them, and a replay cannot tell which late events they included. Keeping them until Kafka can no longer
lose them would mean keeping them forever. A consumer that had read a lost row gets its version again, and must seek back, because Kafka reuses
the offsets.
