package dev.braid.core.plan;

import java.time.zone.ZoneRules;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The event-time windows of a view. A window starts at {@code offsetMillis} plus each multiple of
 * {@code slideMillis}. Its start is the view's last key column.
 *
 * @param time a record's event time
 * @param sizeMillis a multiple of {@code slideMillis}, and equal to it for tumbling windows
 * @param retentionMillis how long a window is kept after its end, or zero if it is kept for good
 */
public record WindowPlan(
    Expression time, long sizeMillis, long slideMillis, long offsetMillis, long retentionMillis) {
  private static final int MIN_BOUNDARY_COUNT_PER_RETENTION = 1024;
  private static final long MIN_ZONE_OFFSET_MILLIS = TimeUnit.MINUTES.toMillis(15);
  private static final long MAX_ZONE_OFFSET_MILLIS = TimeUnit.DAYS.toMillis(1);

  /** Returns the number of windows that contain any one time. */
  public int countWindowsPerEvent() {
    return (int) (sizeMillis / slideMillis);
  }

  /** Returns the value of {@code window_end} in a view with {@code languageVersion}. */
  public Expression createEndExpression(int languageVersion) {
    Expression sum =
        Expression.Call.of(
            Operation.ADD, new Expression.WindowStart(), new Expression.NumberLiteral(sizeMillis));
    return languageVersion >= ViewPlan.EXACT_MERGE_LANGUAGE_VERSION
        ? new Expression.WindowEnd(sum)
        : sum;
  }

  /**
   * Returns the {@link #time} of an event that happens at {@code wallMillis}, or nothing if the
   * plan does not determine it. An added constant may convert to a local time as well as from one.
   */
  public OptionalLong convertWallTime(long wallMillis) {
    if (time instanceof Expression.AtTimeZone zoned
        && zoned.zone() instanceof Expression.TextLiteral zone
        && !isShifted(zoned.time())) {
      ZoneRules rules = Objects.requireNonNull(zoned.table().findRules(zone.value()));
      return OptionalLong.of(TimeZoneTable.convertToLocalMillis(rules, wallMillis));
    }
    return isShifted(time) ? OptionalLong.empty() : OptionalLong.of(wallMillis);
  }

  private static boolean isShifted(Expression value) {
    return Expression.containsPart(
        value,
        part ->
            part instanceof Expression.AtTimeZone
                || (part instanceof Expression.Call call
                    && (call.operation() == Operation.ADD || call.operation() == Operation.SUBTRACT)
                    && mayAddOffset(call.arguments().get(0), call.arguments().get(1))));
  }

  /** A computed addend can be anything, unless it derives from the other, as in a rounding. */
  private static boolean mayAddOffset(Expression left, Expression right) {
    if (left instanceof Expression.NumberLiteral || right instanceof Expression.NumberLiteral) {
      return isTimeZoneOffset(left) || isTimeZoneOffset(right);
    }
    return !Expression.containsPart(right, left::equals);
  }

  /** Smaller constants, as in a rounding, and larger ones, as for another epoch, are no offsets. */
  private static boolean isTimeZoneOffset(Expression value) {
    if (!(value instanceof Expression.NumberLiteral literal)) {
      return false;
    }
    long number = Math.abs(literal.value());
    long millisIfSeconds = TimeUnit.SECONDS.toMillis(number);
    return (number >= MIN_ZONE_OFFSET_MILLIS && number <= MAX_ZONE_OFFSET_MILLIS)
        || (number > 0
            && millisIfSeconds <= MAX_ZONE_OFFSET_MILLIS
            && millisIfSeconds % MIN_ZONE_OFFSET_MILLIS == 0);
  }

  /** Returns the start of the latest window that contains {@code timeMillis}. */
  public long findLatestStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis - offsetMillis, slideMillis);
  }

  /**
   * Returns the last time up to {@code timeMillis} at which an expiry may stop (R13). That is any
   * window's end, unless the retention holds thousands of windows.
   */
  public long findExpiryBoundary(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis - offsetMillis, computeBoundaryIntervalMillis());
  }

  /** Returns the first {@link #findExpiryBoundary boundary} at or after {@code timeMillis}. */
  public long findNextExpiryBoundary(long timeMillis) {
    return findExpiryBoundary(timeMillis + computeBoundaryIntervalMillis() - 1);
  }

  private long computeBoundaryIntervalMillis() {
    return slideMillis
        * Math.max(1, retentionMillis / slideMillis / MIN_BOUNDARY_COUNT_PER_RETENTION);
  }
}
