package dev.braid.blackbox.check;

import dev.braid.blackbox.history.History;
import dev.braid.blackbox.history.Stall;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Evidence for telling an overloaded machine from a violation. It never changes a verdict. */
final class Overload {
  private static final long MARGIN_MICROS = 3_000_000;

  private Overload() {}

  static String describeStalls(History history, long fromMicros, long toMicros) {
    List<Stall> stalls =
        history.stalls().stream()
            .filter(stall -> stall.endMicros() >= fromMicros - MARGIN_MICROS)
            .filter(stall -> stall.endMicros() - stall.delayMicros() <= toMicros + MARGIN_MICROS)
            .toList();
    return String.format(
        Locale.ROOT,
        "around %s the recorder's timers were up to %d ms late, at a load of %.1f for each core",
        Instant.ofEpochMilli(fromMicros / 1000),
        stalls.stream().mapToLong(Stall::delayMicros).max().orElse(0) / 1000,
        stalls.stream().mapToDouble(Stall::loadPerCore).max().orElse(0));
  }
}
