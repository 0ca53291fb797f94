package dev.braid.core.record;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Finds a column or a CAST whose numbers contradict the detection of seconds. Milliseconds of early
 * 1970 look like seconds of this century, and only the other records can reveal that.
 */
public final class EpochUnitCheck {
  /** Fewer numbers of an unknown unit are outliers, which say nothing about the other numbers. */
  private static final int MAX_SECONDS_PER_UNKNOWN_NUMBER = 100;

  /**
   * Replays of recorded data and times of bookings stay within these distances from the present.
   */
  private static final int MAX_PAST_YEARS = 10;

  private static final int MAX_FUTURE_YEARS = 3;

  private record Counts(
      long secondsCount, long unknownUnitCount, long minSeconds, long maxSeconds) {
    Counts addCounts(Counts other) {
      return new Counts(
          secondsCount + other.secondsCount,
          unknownUnitCount + other.unknownUnitCount,
          Math.min(minSeconds, other.minSeconds),
          Math.max(maxSeconds, other.maxSeconds));
    }
  }

  private final Map<String, Counts> countsBySubject = new LinkedHashMap<>();

  /** Returns the reason to refuse the job, if there is one. */
  public Optional<String> findConflict() {
    for (Map.Entry<String, Counts> entry : countsBySubject.entrySet()) {
      Counts counts = entry.getValue();
      if (counts.secondsCount > 0
          && counts.secondsCount <= MAX_SECONDS_PER_UNKNOWN_NUMBER * counts.unknownUnitCount) {
        return Optional.of(
            "%s mixes numbers that look like epoch seconds with numbers that fit no unit; set the source's timestamp_unit, and write seconds in a CAST as n * 1000"
                .formatted(entry.getKey()));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the reason to refuse the job, if all seconds of its only column or CAST with numbers
   * are implausible. Several can have different units, which timestamp_unit could not state.
   */
  Optional<String> findDistantSeconds(long nowMillis) {
    if (countsBySubject.size() > 1) {
      return Optional.empty();
    }
    OffsetDateTime now = Instant.ofEpochMilli(nowMillis).atOffset(ZoneOffset.UTC);
    for (Map.Entry<String, Counts> entry : countsBySubject.entrySet()) {
      Counts counts = entry.getValue();
      if (counts.minSeconds <= counts.maxSeconds
          && (counts.maxSeconds < now.minusYears(MAX_PAST_YEARS).toEpochSecond()
              || counts.minSeconds > now.plusYears(MAX_FUTURE_YEARS).toEpochSecond())) {
        return Optional.of(
            "%s has numbers that, as epoch seconds, are all over %d years old or over %d years ahead; set the source's timestamp_unit, and write seconds in a CAST as n * 1000"
                .formatted(entry.getKey(), MAX_PAST_YEARS, MAX_FUTURE_YEARS));
      }
    }
    return Optional.empty();
  }

  void addCounts(String subject, EpochReader reader) {
    if (!reader.hasReadNumber()) {
      return;
    }
    countsBySubject.merge(
        subject,
        new Counts(
            reader.getSecondsCount(),
            reader.getUnknownUnitCount(),
            reader.getMinSeconds(),
            reader.getMaxSeconds()),
        Counts::addCounts);
  }
}
