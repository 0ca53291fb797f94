package dev.braid.connectors.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.BatchChecksum;
import java.util.List;
import org.junit.jupiter.api.Test;

class FetchSizeTest {
  private static final int RECORD_BYTES = 100;

  private final FetchSize size = new FetchSize();
  private long position;
  private long stableOffset;

  @Test
  void growsUntilTheReaderKeepsUpAndShrinksWhenTheRoundTripDoes() {
    fetchRepeatedly(20, 50_000, /* wasPaused= */ false);

    assertThat(position).isEqualTo(stableOffset);
    assertThat(size.getMaxBytes()).isEqualTo(16_000_000);

    fetchRepeatedly(4, 1000, /* wasPaused= */ false);

    assertThat(size.isEnlarged()).isFalse();
  }

  @Test
  void staysAtTheDefaultInABacklogThatShrinksQuickly() {
    stableOffset = 10_000_000;

    fetchRepeatedly(20, 4000, /* wasPaused= */ false);

    assertThat(size.isEnlarged()).isFalse();
  }

  @Test
  void returnsToTheDefaultWhenTheTaskIsTheLimit() {
    fetchRepeatedly(10, 500_000, /* wasPaused= */ false);
    assertThat(size.getMaxBytes()).isEqualTo(16_000_000);

    fetchRepeatedly(4, 500_000, /* wasPaused= */ true);

    assertThat(size.isEnlarged()).isFalse();
  }

  @Test
  void returnsToTheDefaultAfterAnEmptyResponse() {
    fetchRepeatedly(20, 50_000, /* wasPaused= */ false);

    fetchRepeatedly(1, 0, /* wasPaused= */ false);

    assertThat(size.isEnlarged()).isFalse();
  }

  /** The partition gains {@code addedCount} records in each round trip. */
  private void fetchRepeatedly(int fetchCount, int addedCount, boolean wasPaused) {
    for (int fetch = 0; fetch < fetchCount; fetch++) {
      stableOffset += addedCount;
      long toOffset = Math.min(stableOffset, position + size.getMaxBytes() / RECORD_BYTES);
      FetchedRecords records =
          new FetchedRecords(
              position,
              toOffset,
              List.of(),
              (int) (toOffset - position) * RECORD_BYTES,
              /* lastLeaderEpoch= */ 0,
              BatchChecksum.NONE,
              /* hasMissingOffsets= */ false,
              /* hasBacklog= */ toOffset < stableOffset);
      size.recordResponse(records, stableOffset, wasPaused);
      position = toOffset;
    }
  }
}
