package dev.braid.blackbox.check;

import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.Stall;
import java.time.Instant;
import java.util.LongSummaryStatistics;

/** Evidence for telling an overloaded machine from a violation. It never changes a verdict. */
final class Overload {
  private static final long MARGIN_MICROS = 3_000_000;

  private Overload() {}

  static String describeStalls(History history, long fromMicros, long toMicros) {
    LongSummaryStatistics delayMillis =
        history.stalls().stream()
            .filter(stall -> stall.endMicros() >= fromMicros - MARGIN_MICROS)
            .filter(stall -> stall.endMicros() - stall.delayMicros() <= toMicros)
            .mapToLong(Stall::delayMicros)
            .map(micros -> micros / 1000)
            .summaryStatistics();
    return "around %s the recorder stalled for %d ms in total, and at most %d ms at once"
        .formatted(
            Instant.ofEpochMilli(fromMicros / 1000),
            delayMillis.getSum(),
            Math.max(0, delayMillis.getMax()));
  }
}
