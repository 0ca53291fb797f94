package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.WindowPlan;
import dev.braid.state.KeyTime;

/** The window's start at the end of a key that {@link KeyCodec} has encoded. */
public final class WindowKey {
  private WindowKey() {}

  /** Returns whether a window can contain {@code timeMillis}, which needs a year from 1 to 9999. */
  public static boolean isValidTime(long timeMillis) {
    return CalendarOperator.checkDay(Math.floorDiv(timeMillis, CalendarOperator.DAY_MILLIS))
        == null;
  }

  /** Returns the function from a key to the end of its window. */
  public static KeyTime createEndParser(WindowPlan window) {
    long sizeMillis = window.sizeMillis();
    return (key, offset, length) -> parseStart(key, offset, length) + sizeMillis;
  }

  public static long parseStart(byte[] key, int offset, int length) {
    int position = offset + length - (key[offset + length - 1] == ']' ? 2 : 1);
    long magnitude = 0;
    for (long weight = 1; position >= offset && JsonText.isDigit(key[position]); weight *= 10) {
      magnitude += weight * (key[position--] - '0');
    }
    return position >= offset && key[position] == '-' ? -magnitude : magnitude;
  }

  /**
   * Returns the length of what precedes the start, which all windows of one group have in common.
   */
  public static int findPrefixLength(byte[] key, int offset, int length) {
    int prefixLength = length > 0 && key[offset + length - 1] == ']' ? length : 0;
    while (prefixLength > 0 && key[offset + prefixLength - 1] != ',') {
      prefixLength--;
    }
    return prefixLength;
  }

  /** Turns the key of one window into that of the window at {@code startMillis}. */
  static void replaceStart(ByteWriter key, long startMillis) {
    boolean isArray = key.getArray()[key.size() - 1] == ']';
    key.truncate(findPrefixLength(key.getArray(), 0, key.size()));
    writeSuffix(startMillis, isArray, key);
  }

  /** Returns the key of the window at {@code startMillis}, given that of another window. */
  public static byte[] copyWithStart(byte[] key, long startMillis) {
    ByteWriter copy = new ByteWriter(key.length + Long.BYTES);
    copy.writeBytes(key, 0, key.length);
    replaceStart(copy, startMillis);
    return copy.toByteArray();
  }

  /** Appends what follows the {@link #findPrefixLength prefix} in the key of a window. */
  public static void writeSuffix(long startMillis, boolean isArray, ByteWriter key) {
    JsonText.writeInteger(startMillis, key);
    if (isArray) {
      key.writeByte(']');
    }
  }

  /** Returns the key that the window has in a view with no other grouping column. */
  public static byte[] encodeStart(long startMillis) {
    ByteWriter key = new ByteWriter();
    writeSuffix(startMillis, /* isArray= */ false, key);
    return key.toByteArray();
  }
}
