package dev.braid.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.metadata.StoredExpiry;
import org.junit.jupiter.api.Test;

class RowWriteTimesTest {
  private long nowMillis;
  private final RowWriteTimes times =
      new RowWriteTimes(() -> nowMillis, StoredExpiry.WriteTimes.createInitial());

  @Test
  void mergedEntriesErrOnlyTowardThePastAndByLittle() {
    for (nowMillis = 1; nowMillis < 10_000; nowMillis++) {
      times.recordChange(nowMillis);
      long horizonMillis = Math.max(0, nowMillis - 2000);
      times.expireWindows(horizonMillis);

      assertThat(times.findOldestWriteMillis(horizonMillis))
          .isBetween(horizonMillis - 100, horizonMillis + 1);
    }
  }
}
