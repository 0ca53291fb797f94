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

A key that has lost all its events [gets a tombstone](topic-keeps-removed-key.md). A version falls whenever published events are lost,
because it is their number.

## Why no repair can be exact

These are arguments. No narrower margin was built.

**The gap.** Take a record that Kafka still has, in a block whose hot set derives from deleted records and is in no checkpoint. Its owner's
checkpoint has passed it, and its partial task's has not. If its key was cold, the record is counted, and if it was hot, it is not. The deleted
records can differ by one event of that key, so that the owner's row is the same in both cases. Every checkpoint and all of Kafka are then equal,
and any repair omits the record in one case or counts it twice in the other.

**The reset.** A slot holds the number of its events, and not their offsets. A slot with 100 events can have 90 deleted ones and 10 that Kafka
still has, or 91 and 9. Only the partial task's lost checkpoint could tell which, so the tenth is omitted or counted twice.

Exact repairs would need each hot set stored before its block is sent, which makes publishing wait for the store, and the cursors of all
partitions in every slot. The arguments do not show that the present margins are the smallest. A source that had sent nothing in the range, or
a partial task whose senders recorded their heads at its failure, could lose less.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. A skip ends at the first record that Kafka has, and no partial task is reset.
