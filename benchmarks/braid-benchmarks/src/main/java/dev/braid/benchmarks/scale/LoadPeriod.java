package dev.braid.benchmarks.scale;

import picocli.CommandLine.TypeConversionException;

/** Events at a fixed rate, from {@code startSeconds} after the run's start. Periods may overlap. */
record LoadPeriod(int startSeconds, int durationSeconds, int eventsPerSecond) {
  static LoadPeriod parsePeriod(String text) {
    if (!text.matches("\\d{1,6}:[1-9]\\d{0,5}:[1-9]\\d{0,8}")) {
      throw new TypeConversionException(
          "expected START_SECONDS:DURATION_SECONDS:EVENTS_PER_SECOND, but got '" + text + "'");
    }
    String[] fields = text.split(":", -1);
    return new LoadPeriod(
        Integer.parseInt(fields[0]), Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
  }

  long countEvents() {
    return (long) durationSeconds * eventsPerSecond;
  }
}
