package dev.braid.core.record;

import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.TimestampUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the numbers of one TIMESTAMP column or CAST under {@link
 * dev.braid.core.plan.InputRules#V4}. journal/time-units.md has the reasons for each case.
 */
final class EpochReader {
  private static final long YEAR_MILLIS = 365 * CalendarOperator.DAY_MILLIS;
  private static final long MIN_COMPACT_DATE = 1900_01_01;

  /** A date, optionally with the hour, the minute, the second and the millisecond. */
  private static final Pattern COMPACT_TIME =
      Pattern.compile(
          "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])(([01]\\d|2[0-3])([0-5]\\d([0-5]\\d(\\d{3})?)?)?)?");

  private static final Pattern YEAR_OR_MONTH = Pattern.compile("(19|20)\\d\\d(0[1-9]|1[0-2])?");

  /** Only for {@link EpochUnitCheck}. No result depends on these counts (R1). */
  private long secondsCount;

  private long unknownUnitCount;
  private boolean hasReadNumber;
  private long minSeconds = Long.MAX_VALUE;
  private long maxSeconds = Long.MIN_VALUE;

  /**
   * Sets the number of {@code value} to epoch milliseconds. Returns null, or a description of the
   * number that it does not accept.
   *
   * @param value has the text of a number, and that number rounded down to an integer
   * @param isString whether the record has the number in quotes
   */
  @Nullable String readTime(Value value, @Nullable TimestampUnit statedUnit, boolean isString) {
    hasReadNumber = true;
    long number = value.number;
    TimestampUnit detectedUnit = EpochNumbers.detectUnit(number);
    if (detectedUnit != null && (statedUnit == null || statedUnit == detectedUnit)) {
      secondsCount += detectedUnit == TimestampUnit.SECONDS ? 1 : 0;
      if (detectedUnit == TimestampUnit.SECONDS && statedUnit == null) {
        minSeconds = Math.min(minSeconds, number);
        maxSeconds = Math.max(maxSeconds, number);
      }
      return convertUnit(value, detectedUnit);
    }
    if (resemblesDate(number, isString)) {
      // A JSON number under a stated unit can be either a date or an epoch number.
      return (isString || statedUnit == null)
              && TimestampSpellings.parseOtherSpelling(value, InputRules.V4)
          ? null
          : "digits that can be a date or an epoch number; send ISO 8601, or a string such as \"20270106\" or \"20270106122000\"";
    }
    if (statedUnit != null) {
      return convertUnit(value, statedUnit);
    }
    boolean isInCalendar = WindowKey.isValidTime(number);
    // Producers of every unit write 0 and -1 for a missing time.
    unknownUnitCount += isInCalendar && number != 0 && number != -1 ? 1 : 0;
    return !isString
            && isInCalendar
            && (number == 0 || number < -YEAR_MILLIS || number >= YEAR_MILLIS)
        ? null
        : "a number that is not a valid time of the years 2000 to 2099 in any unit; set the source's timestamp_unit";
  }

  boolean hasReadNumber() {
    return hasReadNumber;
  }

  long getSecondsCount() {
    return secondsCount;
  }

  long getMinSeconds() {
    return minSeconds;
  }

  long getMaxSeconds() {
    return maxSeconds;
  }

  long getUnknownUnitCount() {
    return unknownUnitCount;
  }

  private static boolean resemblesDate(long number, boolean isString) {
    return number >= MIN_COMPACT_DATE
        ? COMPACT_TIME.matcher(Long.toString(number)).matches()
        : isString && YEAR_OR_MONTH.matcher(Long.toString(number)).matches();
  }

  private static @Nullable String convertUnit(Value value, TimestampUnit unit) {
    return EpochNumbers.convertToMillis(value, unit) ? null : "a time that exceeds 64 bits";
  }
}
