# A submission accepted weak input topics silently

**Found by.** An audit of the manual.

**How it shows.** The input topic has one replica, `min.insync.replicas=1` or a retention below the age of backups. One broker's power loss then loses counted records, or a restore finds its input deleted.

**Cause.** The submission checked only `unclean.leader.election.enable`. The wrong rows after such a loss had [another cause](../sent-positions.md).

**First fix.** With that cause removed, both cases stop the job and name the loss. The submission got a warning that names the setting (`InputDurability`).

**Fix.** A new job is refused if one fault suffices for the loss.

| Setting | Kafka's behaviour | Decision |
| --- | --- | --- |
| One replica | The broker exposes a record from its page cache, so its power loss removes consumed records. | Refused, unless `flush.messages=1` makes it write each record to disk. |
| One replica, and all brokers on one machine | No replica could outlast that machine's power loss. | Accepted, so local clusters keep working. Brokers on loopback or under one host name count as one machine. |
| Several replicas with `min.insync.replicas=1` | Consumers get a record only once every in-sync replica has it. A loss needs all followers out of sync and then the leader's power loss. With `min.insync.replicas=2`, two power losses suffice too. | A warning. It is Kafka's default, and raising it changes when the topic's producers can write. |
| `retention.ms` below 30 minutes | Kafka can delete the records after a backup. | Refused. |

A stored job can still be resumed, updated and continued with `--from`, since a refusal would only keep its operator from the data. Those get the warnings.
A start with `--from` on another input topic is [refused like a new job](start-from-state-accepts-a-weak-topic.md).
`retention.bytes` is not judged, because the time that it covers depends on the future rate. The retention margin reports it.

**Cost.** Two more admin sessions for each input topic of a submission. Users of such topics must change a setting before they submit a new job.

**Test.** `InputDurabilityTest`, `HttpRoutesIT.inputTopicWhoseRetentionIsBelowTheAgeOfBackupsIsRefused` and `LostMarkerIT.inputTopicThatCanLoseNeededRecordsGetsAWarning`. No test has brokers on several machines.
