# A copy with a stale topic id does not fence the previous holder

**Found by.** A developer (a model), by reading the code. It was reproduced against a real broker, but not with two clusters.

**How it shows.** A store is copied, and a repair of the original then replaces a result topic. When the copy acquires the claim, the original's producers keep their epochs.
No lower version has been shown, because the copy's own sinks fail on the topic's id.

**Cause.** `KafkaResultWriter.fenceProducers` first checks the topic's id, and `SinkFence` only logs a permanent failure.

**Fix.** If the topic was replaced or deleted, the copy fences each of the task's registered transactional ids by name. A repair keeps those ids.

**Test.** `ClaimHolderIT.copyWithAnEarlierTopicIdFencesThePreviousHolder`.

**Cost.** Without the topic, a [stuck id](transaction-log-loss-blocks-sink.md) cannot be recognized, so the acquisition waits until Kafka can complete it.
