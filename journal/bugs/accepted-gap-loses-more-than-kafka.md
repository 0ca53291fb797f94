# An accepted gap loses more than Kafka has lost

**Found by:** The developers (models).

**How it showed:** After an accepted gap, a result topic kept rows that differed from reads. A gap also omits up to 4,095 records
that Kafka has, and a reset partial task loses the events between its failure and the repair.

**Cause:** An owner that restarts and skips a gap does not change the keys of that gap, so it never sent their rows. The other two
losses are margins: nothing stores how far a failed epoch had sent, or with which hot sets.

**Fix:** An owner whose restored cursors precede an accepted gap sends all its rows, and the sink writes those that differ from
the topic. Sources also [keep more hot sets](backup-needs-earlier-records.md), so a receiver that skips deleted records mostly
resumes at Kafka's first one.

**Test:** `AcceptedLossTest`. Its cases for what remains are expected to fail.

**Cost:** The sink reads its partitions from their start once after such a repair.

**What remains:** A gap of a restarted source, and the reset of a partial task, keep their margins. Any lower bound could count an
event twice, because a late PUT can raise a stored cursor, and a slot does not store which offsets it covers. The repair names
both ranges in advance.

A key that has lost all its events keeps its last row in the topic, since the owner no longer knows it and sinks write no
tombstones. A version falls whenever published events are lost, because it is their number.
