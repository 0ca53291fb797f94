package dev.braid.core.repair;

import java.util.List;
import java.util.Map;

/**
 * A job's topics as Kafka described them after the tasks had failed.
 *
 * @param inputTopicId the present id of the input topic
 * @param startOffsets the first offset that each input partition retains
 * @param endOffsets the end of each input partition
 * @param leaderEpochs the leader epoch of each input partition, or -1 where it is unknown
 * @param newResultTopicIds by sink index, the empty topics that replace deleted ones
 */
public record TopicSnapshot(
    String inputTopicId,
    List<Long> startOffsets,
    List<Long> endOffsets,
    List<Integer> leaderEpochs,
    Map<Integer, String> newResultTopicIds) {}
