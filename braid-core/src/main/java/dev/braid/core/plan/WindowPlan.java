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
  /** Returns the number of windows that contain any one time. */
  public int countWindowsPerEvent() {
    return (int) (sizeMillis / slideMillis);
  }

  /** Returns the start of the latest window that contains {@code timeMillis}. */
  public long findLatestStart(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis - offsetMillis, slideMillis);
  }
}
