# A submission accepted weak input topics silently

**Found by.** An audit of the manual.

**How it shows.** The input topic has one replica, `min.insync.replicas=1` or a retention below the age of backups. One broker's power loss then loses counted records, or a restore finds its input deleted.

**Cause.** The submission checked only `unclean.leader.election.enable`. The wrong rows after such a loss had [another cause](../sent-positions.md).

**Fix.** With that cause removed, both cases stop the job and name the loss. The submission now names the setting beforehand (`InputDurability`). It checks the replication only on three or more brokers,
so a local cluster gets no warning.

**Why it is no refusal.** `min.insync.replicas=1` is Kafka's default, and the released manual only recommends 2. Raising it also changes when the topic's producers can write, which a reader cannot decide.
A refusal would break such users to prevent a reported stop. It would not protect against the power loss of all machines either, because Kafka syncs no replica before it acknowledges.

**Cost.** One more admin session for each input topic of a submission.

**Test.** `LostMarkerIT.inputTopicThatCanLoseNeededRecordsGetsAWarning`.
