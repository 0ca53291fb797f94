package dev.braid.core.job;

import java.util.List;

/**
 * The input topic as the job's metadata records it (R1).
 *
 * @param topicId Kafka's id of the topic, which changes if the topic is recreated
 * @param startOffsets the first offset that the job covers in each partition
 */
public record InputTopic(String topicId, List<Long> startOffsets) {}
