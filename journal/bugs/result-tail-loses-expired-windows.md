# A result partition's lost tail took the rows of expired windows

**Found by.** The developers (models). `reproductions/known/result-tail-lost` shows it.

**How it showed.** After a broker's power loss, 200 of 340 committed windows had no row in the topic, and the job was `running`.

**Cause.** An owner discards a window once the sink has confirmed its last row, and a rewrite sends only current rows.

**Fix.** Owners checkpoint where the rows of expired windows lie (`ResultLossDetector`). If a [truncation](../result-truncation.md) reaches
them, the job is `degraded` with `expired_rows_lost` until an operator accepts the loss.

**Test.** `ExpiredRowLossTest`.

**Cost.** A window expires only once two checkpoints know where its last row is.

## Why the rest has no fix

The rows are not restored. No task has them, and a replay cannot tell which late events they included. Keeping them until Kafka can no longer
lose them would mean keeping them forever. A consumer that had read a lost row gets its version again, and must seek back, because Kafka reuses
the offsets.

The row exists nowhere. Its owner has discarded it, as the view's retention demands, and Kafka has lost the only other copy after acknowledging it. The input does not determine it
either, even if Kafka still has that. Take one late event, which the owner applied just before the seal in one history and just after it in the other, and a second late event of another window with the opposite
fate. Once both windows have expired, the input, the checkpoints and `expired_count` are equal, but the rows differed. No finite delay of the discard helps, because a disk can be lost at any time.

So the job reports the loss, and writes no guess. A submission refuses a result topic that permits unclean elections, so the loss needs Kafka to break its own guarantee.
