package dev.braid.core.job;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Maps each source index to a partition of one of a job's input topics. Added partitions are
 * appended, so an index keeps its partition for good (R1). With one topic the two are equal.
 *
 * @param ranges each gives the next source indexes the next partitions of its topic
 */
public record SourceLayout(List<Range> ranges) {
  /** {@code topicIndex} is an index in the source's list of topics. */
  public record Range(int topicIndex, int partitionCount) {}

  /** The Kafka partition of one source index. */
  public record Location(int topicIndex, int partition) {}

  /** Returns the layout that has all partitions of one topic before those of the next. */
  public static SourceLayout ofPartitionCounts(List<Integer> countsByTopic) {
    return new SourceLayout(
        IntStream.range(0, countsByTopic.size())
            .mapToObj(topicIndex -> new Range(topicIndex, countsByTopic.get(topicIndex)))
            .toList());
  }

  /** The inverse of {@link #listStoredRanges}. */
  public static SourceLayout ofStoredRanges(List<Range> ranges, int sourceCount) {
    return new SourceLayout(ranges.isEmpty() ? List.of(new Range(0, sourceCount)) : ranges);
  }

  /** Returns no ranges for a single topic, which is all that versions before 7 could store. */
  public List<Range> listStoredRanges() {
    return ranges.stream().allMatch(range -> range.topicIndex == 0) ? List.of() : ranges;
  }

  public int countSources() {
    return ranges.stream().mapToInt(Range::partitionCount).sum();
  }

  public int countPartitions(int topicIndex) {
    int partitionCount = 0;
    for (Range range : ranges) {
      partitionCount += range.topicIndex == topicIndex ? range.partitionCount : 0;
    }
    return partitionCount;
  }

  public Location locateSource(int sourceIndex) {
    int remainingCount = sourceIndex;
    for (int index = 0; index < ranges.size(); index++) {
      Range range = ranges.get(index);
      if (remainingCount < range.partitionCount) {
        int firstPartition =
            new SourceLayout(ranges.subList(0, index)).countPartitions(range.topicIndex);
        return new Location(range.topicIndex, firstPartition + remainingCount);
      }
      remainingCount -= range.partitionCount;
    }
    throw new IndexOutOfBoundsException(
        "sourceIndex is %d, but the job has %d sources".formatted(sourceIndex, countSources()));
  }

  /** Returns the source index of {@code location}, or -1 if this layout lacks that partition. */
  public int findSource(Location location) {
    int firstSource = 0;
    int remainingCount = location.partition;
    for (Range range : ranges) {
      if (range.topicIndex == location.topicIndex) {
        if (remainingCount < range.partitionCount) {
          return firstSource + remainingCount;
        }
        remainingCount -= range.partitionCount;
      }
      firstSource += range.partitionCount;
    }
    return -1;
  }

  /** Returns the layout in which the topic has at least {@code partitionCount} partitions. */
  public SourceLayout withPartitionCount(int topicIndex, int partitionCount) {
    int addedCount = partitionCount - countPartitions(topicIndex);
    if (addedCount <= 0) {
      return this;
    }
    List<Range> grown = new ArrayList<>(ranges);
    boolean extendsLastRange =
        !ranges.isEmpty() && ranges.get(ranges.size() - 1).topicIndex == topicIndex;
    int earlierCount = extendsLastRange ? grown.remove(grown.size() - 1).partitionCount : 0;
    grown.add(new Range(topicIndex, earlierCount + addedCount));
    return new SourceLayout(List.copyOf(grown));
  }

  /** Returns this layout, followed by the partitions that only {@code other} has. */
  public SourceLayout withPartitionsOf(SourceLayout other) {
    SourceLayout grown = this;
    for (Range range : other.ranges) {
      grown = grown.withPartitionCount(range.topicIndex, other.countPartitions(range.topicIndex));
    }
    return grown;
  }

  /**
   * Returns {@code values}, which follow {@code valueLayout}, in the order of this layout. A
   * partition without a value gets {@code missingValue}.
   */
  public <T> List<T> arrangeValues(SourceLayout valueLayout, List<T> values, T missingValue) {
    return IntStream.range(0, countSources())
        .map(sourceIndex -> valueLayout.findSource(locateSource(sourceIndex)))
        .mapToObj(index -> index < 0 ? missingValue : values.get(index))
        .toList();
  }
}
