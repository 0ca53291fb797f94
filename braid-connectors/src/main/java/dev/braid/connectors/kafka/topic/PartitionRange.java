package dev.braid.connectors.kafka.topic;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.Cursor;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData.TopicRequest;
import org.apache.kafka.common.requests.DescribeTopicPartitionsRequest;

/** The partitions {@code [fromIndex, toIndex)}, which one request can describe. */
record PartitionRange(int fromIndex, int toIndex) {
  /** Describing this many unneeded partitions, about 1.4 KB, costs less than another request. */
  private static final int MAX_GAP_SIZE = 32;

  /**
   * Returns ranges that include {@code indexes}. The last one also includes every index from {@code
   * partitionCount} on, so that its response reveals added partitions.
   */
  static List<PartitionRange> coverPartitions(Collection<Integer> indexes, int partitionCount) {
    TreeSet<Integer> sortedIndexes = new TreeSet<>(indexes);
    sortedIndexes.add(partitionCount);
    List<PartitionRange> ranges = new ArrayList<>();
    int fromIndex = sortedIndexes.first();
    int toIndex = fromIndex;
    for (int index : sortedIndexes) {
      if (index - toIndex > MAX_GAP_SIZE) {
        ranges.add(new PartitionRange(fromIndex, toIndex));
        fromIndex = index;
      }
      toIndex = index + 1;
    }
    ranges.add(new PartitionRange(fromIndex, Integer.MAX_VALUE));
    return ranges;
  }

  DescribeTopicPartitionsRequest.Builder createRequest(TopicReference topic) {
    return new DescribeTopicPartitionsRequest.Builder(
        new DescribeTopicPartitionsRequestData()
            .setTopics(List.of(new TopicRequest().setName(topic.name())))
            .setCursor(new Cursor().setTopicName(topic.name()).setPartitionIndex(fromIndex))
            .setResponsePartitionLimit(toIndex - fromIndex));
  }
}
