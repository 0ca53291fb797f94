package dev.braid.core.source;

import static dev.braid.core.connector.RecordBatch.UNKNOWN_LEADER_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.PermanentFailureException;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderEpochHistoryTest {
  private static final int OFFSET_COUNT = 40;
  private static final int OFFSETS_PER_EPOCH = 10;

  @Test
  void knowsExactlyTheInsertedOffsetsInAnyOrder() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      LeaderEpochHistory history = new LeaderEpochHistory("events", 0);
      BitSet insertedOffsets = new BitSet();
      for (int round = 0; round < 12; round++) {
        int fromOffset = random.nextInt(OFFSET_COUNT);
        int toOffset =
            fromOffset + 1 + random.nextInt(OFFSETS_PER_EPOCH - fromOffset % OFFSETS_PER_EPOCH);

        history.insertRange(fromOffset, toOffset, fromOffset / OFFSETS_PER_EPOCH);

        insertedOffsets.set(fromOffset, toOffset);
        for (int offset = 0; offset <= OFFSET_COUNT; offset++) {
          assertThat(history.findEpochBefore(offset + 1L))
              .as("seed %d, offset %d", seed, offset)
              .isEqualTo(
                  insertedOffsets.get(offset) ? offset / OFFSETS_PER_EPOCH : UNKNOWN_LEADER_EPOCH);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"5, 11", "11, 12", "14, 25", "5, 25", "14, 40"})
  void refusesARangeThatOverlapsAnotherLeaderEpoch(long fromOffset, long toOffset) {
    LeaderEpochHistory history = new LeaderEpochHistory("events", 0);
    history.insertRange(10, 15, 1);
    history.insertRange(30, 31, 2);

    assertThatThrownBy(() -> history.insertRange(fromOffset, toOffset, 2))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("leader epochs 1 and 2");
  }
}
