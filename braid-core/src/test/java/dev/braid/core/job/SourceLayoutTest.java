package dev.braid.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.SourceLayout.Location;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SourceLayoutTest {
  @Test
  void sourceKeepsItsPartitionWhileTopicsGrowInAnyOrder() {
    Random random = new Random(1);
    SourceLayout layout = SourceLayout.ofPartitionCounts(List.of(1, 1, 1));
    int[] partitionCounts = {1, 1, 1};
    List<Location> expected =
        new ArrayList<>(List.of(new Location(0, 0), new Location(1, 0), new Location(2, 0)));
    for (int round = 0; round < 50; round++) {
      int topicIndex = random.nextInt(3);
      int reportedCount = partitionCounts[topicIndex] + random.nextInt(-1, 4);
      while (partitionCounts[topicIndex] < reportedCount) {
        expected.add(new Location(topicIndex, partitionCounts[topicIndex]++));
      }

      layout = layout.withPartitionCount(topicIndex, reportedCount);

      assertThat(layout.countSources()).isEqualTo(expected.size());
      assertThat(layout.findSource(new Location(topicIndex, partitionCounts[topicIndex])))
          .isEqualTo(-1);
      for (int index = 0; index < expected.size(); index++) {
        assertThat(layout.locateSource(index)).isEqualTo(expected.get(index));
        assertThat(layout.findSource(expected.get(index))).isEqualTo(index);
      }
    }
  }

  @Test
  void valuesFollowTheirPartitions() {
    SourceLayout stored = SourceLayout.ofPartitionCounts(List.of(1, 1)).withPartitionCount(1, 2);
    SourceLayout described = SourceLayout.ofPartitionCounts(List.of(2, 1));

    assertThat(
            stored
                .withPartitionsOf(described)
                .arrangeValues(described, List.of("a0", "a1", "b0"), "none"))
        .containsExactly("a0", "b0", "none", "a1");
  }

  @Test
  void singleTopicIsStoredWithoutRanges() {
    assertThat(
            SourceLayout.ofPartitionCounts(List.of(2)).withPartitionCount(0, 5).listStoredRanges())
        .isEmpty();
  }
}
