package dev.braid.core.plan;

/** The unit of an epoch number in a TIMESTAMP column. */
public enum TimestampUnit {
  SECONDS(3),
  MILLISECONDS(0),
  MICROSECONDS(-3),
  NANOSECONDS(-6);

  private final int millisExponent;

  TimestampUnit(int millisExponent) {
    this.millisExponent = millisExponent;
  }

  /** Returns the power of ten that converts this unit to milliseconds. */
  public int getMillisExponent() {
    return millisExponent;
  }
}
