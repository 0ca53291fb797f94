package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.pollenfeed.View;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeededRowsTest {
  @ParameterizedTest
  @CsvSource({"0, 1", "5, 8", "0, 19500", "19499, 19500", "65535, 65536"})
  void keysAreDistinctTextThatKafkasHashRoutesToTheirOwner(int owner, int ownerCount) {
    SeededRows rows = new SeededRows(View.ITEMS, owner, ownerCount);

    assertThat(IntStream.range(0, 2000).mapToObj(rows::formatKey).distinct())
        .hasSize(2000)
        .allMatch(key -> key.matches("[\\x20-\\x7f]{32}"))
        .allMatch(
            key ->
                Utils.toPositive(Utils.murmur2(key.getBytes(StandardCharsets.UTF_8))) % ownerCount
                    == owner);
  }
}
