package dev.braid.core.record;

import dev.braid.core.plan.TimestampUnit;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Converts epoch numbers to milliseconds. The years 2000 to 2099 span less than a factor of 1,000,
 * so at most one unit puts a number into them.
 */
final class EpochNumbers {
  private static final long YEAR_2000_SECONDS = 946_684_800L;
  private static final long YEAR_2100_SECONDS = 4_102_444_800L;

  private EpochNumbers() {}

  /** Returns the unit in which {@code number} lies in the years 2000 to 2099, or null. */
  static @Nullable TimestampUnit detectUnit(long number) {
    if (isInRange(number, 1_000)) {
      return TimestampUnit.MILLISECONDS;
    }
    if (isInRange(number, 1)) {
      return TimestampUnit.SECONDS;
    }
    if (isInRange(number, 1_000_000)) {
      return TimestampUnit.MICROSECONDS;
    }
    return isInRange(number, 1_000_000_000) ? TimestampUnit.NANOSECONDS : null;
  }

  /**
   * Sets the number of {@code value} to epoch milliseconds, rounded down. Returns false if they
   * exceed 64 bits.
   *
   * @param value has the text of a number, and that number rounded down to an integer
   * @param statedUnit null to detect the unit, which defaults to milliseconds
   */
  static boolean convertToMillis(Value value, @Nullable TimestampUnit statedUnit) {
    TimestampUnit unit = statedUnit != null ? statedUnit : detectUnit(value.number);
    return unit == null
        || unit == TimestampUnit.MILLISECONDS
        || DecimalText.parseFloor(value, unit.getMillisExponent());
  }

  /** Returns {@code number} as epoch milliseconds, which it already is if no unit is detected. */
  static long convertToMillis(long number) {
    TimestampUnit unit = detectUnit(number);
    return unit == null || unit == TimestampUnit.MILLISECONDS
        ? number
        : BigDecimal.valueOf(number, -unit.getMillisExponent()).longValue();
  }

  private static boolean isInRange(long number, long unitsPerSecond) {
    return number >= YEAR_2000_SECONDS * unitsPerSecond
        && number < YEAR_2100_SECONDS * unitsPerSecond;
  }
}
