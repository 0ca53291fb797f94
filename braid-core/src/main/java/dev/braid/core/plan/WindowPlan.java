package dev.braid.core.plan;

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

  /** Returns the number of windows that contain any one time. */
  public int countWindowsPerEvent() {
    return (int) (sizeMillis / slideMillis);
  }

  /** Returns the value of {@code window_end} in a view whose windows have {@code sizeMillis}. */
  public static Expression createEndExpression(long sizeMillis) {
    return Expression.Call.of(
        Operation.ADD, new Expression.WindowStart(), new Expression.NumberLiteral(sizeMillis));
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
