package dev.braid.core.repair;

import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.SourceLayout;
import java.util.List;
import java.util.Map;

/**
 * A job's topics as Kafka described them after the tasks had failed.
 *
 * @param inputTopicId the present {@link InputTopic#topicId}
 * @param layout the order of the partitions in the lists
 * @param startOffsets the first offset that each input partition retains
 * @param endOffsets the end of each input partition
 * @param leaderEpochs the leader epoch of each input partition, or -1 where it is unknown
 * @param newResultTopicIds by sink index, the empty topics that replace deleted ones
 */
public record TopicSnapshot(
    String inputTopicId,
    SourceLayout layout,
    List<Long> startOffsets,
    List<Long> endOffsets,
    List<Integer> leaderEpochs,
    Map<Integer, String> newResultTopicIds) {
  /** Creates the snapshot of a job with one input topic. */
  public TopicSnapshot(
      String inputTopicId,
      List<Long> startOffsets,
      List<Long> endOffsets,
      List<Integer> leaderEpochs,
      Map<Integer, String> newResultTopicIds) {
    this(
        inputTopicId,
        SourceLayout.ofPartitionCounts(List.of(endOffsets.size())),
        startOffsets,
        endOffsets,
        leaderEpochs,
        newResultTopicIds);
  }

  /**
   * Returns the snapshot with the sources of {@code job} first, in their order.
   *
   * @throws IllegalArgumentException if a topic has fewer partitions than {@code job} reads
   */
  public TopicSnapshot arrangeFor(JobTopology job) {
    job.findPartitionShortage(layout, "the job")
        .ifPresent(
            shortage -> {
              throw new IllegalArgumentException(shortage);
            });
    SourceLayout grown = job.input().createLayout().withPartitionsOf(layout);
    return new TopicSnapshot(
        inputTopicId,
        grown,
        grown.arrangeValues(layout, startOffsets, 0L),
        grown.arrangeValues(layout, endOffsets, 0L),
        grown.arrangeValues(layout, leaderEpochs, -1),
        newResultTopicIds);
  }
}
