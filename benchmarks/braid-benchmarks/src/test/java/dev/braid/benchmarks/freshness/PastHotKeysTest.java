package dev.braid.benchmarks.freshness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.HotKeyPolicy;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PastHotKeysTest {
  @Test
  void everySellerHasAShareOfOneBlockAndAnEventInTheNextBlockOfThatPartition() {
    PastHotKeys keys = new PastHotKeys(320, 4);
    int blockSize = HotKeyPolicy.DEFAULT.blockSize();

    Map<Integer, List<Long>> indexesBySeller =
        LongStream.range(0, keys.countEvents())
            .boxed()
            .collect(Collectors.groupingBy(index -> keys.generateEvent(index).seller()));

    assertThat(indexesBySeller).hasSize(320);
    for (List<Long> indexes : indexesBySeller.values()) {
      long firstBlock = indexes.get(0) / 4 / blockSize;
      assertThat(indexes)
          .hasSizeGreaterThan(blockSize / 5)
          .allMatch(index -> index % 4 == indexes.get(0) % 4);
      assertThat(indexes).filteredOn(index -> index / 4 / blockSize == firstBlock + 1).hasSize(1);
    }
  }
}
