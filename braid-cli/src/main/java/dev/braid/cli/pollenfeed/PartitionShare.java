package dev.braid.cli.pollenfeed;

import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.utils.Utils;

/** Every {@code count}-th partition of a result topic, from partition {@code index} on. */
public record PartitionShare(int index, int count) {
  public static final PartitionShare ALL = new PartitionShare(0, 1);

  /** Returns whether the rows of {@code key} belong to this share of {@code partitionCount}. */
  public boolean hasKey(String key, int partitionCount) {
    int hash = Utils.toPositive(Utils.murmur2(key.getBytes(StandardCharsets.UTF_8)));
    return hasPartition(hash % partitionCount);
  }

  boolean hasPartition(int partition) {
    return partition % count == index;
  }

  /** Returns part {@code partIndex} of this share's {@code partCount} parts. */
  PartitionShare selectPart(int partIndex, int partCount) {
    return new PartitionShare(index + count * partIndex, count * partCount);
  }
}
