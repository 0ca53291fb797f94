package dev.braid.connectors.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionRangeTest {
  @Test
  void coversASmallTopicWithOneRange() {
    assertThat(PartitionRange.coverPartitions(List.of(6, 2), 8))
        .containsExactly(new PartitionRange(2, Integer.MAX_VALUE));
  }

  @Test
  void omitsLargeGapsAndEndsWithThePartitionsThatMayBeAdded() {
    assertThat(PartitionRange.coverPartitions(List.of(500, 3, 20), 1000))
        .containsExactly(
            new PartitionRange(3, 21),
            new PartitionRange(500, 501),
            new PartitionRange(1000, Integer.MAX_VALUE));
  }
}
