# On Kafka 4.0, a recreated result topic gets rows before its sink stops

**Found by.** The developers (models).

**How it shows.** A result topic is deleted and created again. For about 2 s the new topic gets correct rows of the keys that change, and then
the sink fails with that cause.

**Cause.** A write to Kafka 4.0 names the topic, and not its id.

**Fix.** If a response has no topic id, and the records do not directly follow the writer's earlier ones, the writer checks the id before it
commits.

**Test.** `TransactionUploadTest`, with a scripted broker. It has not been run against Kafka 4.0.

**Cost.** On Kafka 4.0, the first write to each partition takes one more lookup. The new topic can still get one transaction that is never
committed, which only a `read_uncommitted` consumer sees.
