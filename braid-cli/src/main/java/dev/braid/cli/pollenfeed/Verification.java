package dev.braid.cli.pollenfeed;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * The outcome of comparing a job's results with its input.
 *
 * @param keyCount the keys with events, in both views
 * @param topicRowCount the committed rows in both result topics
 * @param lastRowOffsets the offset of the last row of each result partition that has rows
 * @param examples descriptions of the first violations
 */
public record Verification(
    long eventCount,
    long keyCount,
    long topicRowCount,
    Map<TopicPartition, Long> lastRowOffsets,
    long violationCount,
    List<String> examples) {

  public boolean isExact() {
    return violationCount == 0;
  }
}
