package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;

/** The window's start at the end of a key that {@link KeyCodec} has encoded. */
public final class WindowKey {
  private WindowKey() {}

  /** Returns whether a window can contain {@code timeMillis}, which needs a year from 1 to 9999. */
  public static boolean isValidTime(long timeMillis) {
    return CalendarOperator.checkDay(Math.floorDiv(timeMillis, CalendarOperator.DAY_MILLIS))
        == null;
  }

  /** Turns the key of one window into that of the window at {@code startMillis}. */
  static void replaceStart(ByteWriter key, long startMillis) {
    boolean isArray = key.getArray()[key.size() - 1] == ']';
    int prefixLength = isArray ? key.size() : 0;
    while (prefixLength > 0 && key.getArray()[prefixLength - 1] != ',') {
      prefixLength--;
    }
    key.truncate(prefixLength);
    JsonText.writeInteger(startMillis, key);
    if (isArray) {
      key.writeByte(']');
    }
  }
}
