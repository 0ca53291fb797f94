package dev.braid.core.placement;

import java.util.Arrays;

/**
 * The integer fields of {@link #TASK_COUNT} consecutive tasks. Every worker holds all tasks'
 * fields, and most are small, so each field is stored as byte planes, of which those that are all
 * zero are left out.
 */
final class TaskChunk {
  static final int TASK_COUNT = 256;

  private static final byte[] ZEROS = new byte[TASK_COUNT];

  /**
   * Indexed by {@code field * Integer.BYTES + byte number}, least significant first, then by task.
   */
  private final byte[][] planes;

  /** Creates a chunk whose fields are all zero. */
  TaskChunk(int fieldCount) {
    planes = new byte[fieldCount * Integer.BYTES][];
    Arrays.fill(planes, ZEROS);
  }

  TaskChunk createCopy() {
    TaskChunk copy = new TaskChunk(planes.length / Integer.BYTES);
    Arrays.setAll(copy.planes, index -> planes[index] == ZEROS ? ZEROS : planes[index].clone());
    return copy;
  }

  int getField(int taskIndex, int field) {
    int value = 0;
    for (int number = 0; number < Integer.BYTES; number++) {
      value |=
          Byte.toUnsignedInt(planes[field * Integer.BYTES + number][taskIndex])
              << (number * Byte.SIZE);
    }
    return value;
  }

  /** Returns the value that takes {@code field} and the next field. */
  long getLongField(int taskIndex, int field) {
    return (long) getField(taskIndex, field + 1) << Integer.SIZE
        | Integer.toUnsignedLong(getField(taskIndex, field));
  }

  void setLongField(int taskIndex, int field, long value) {
    setField(taskIndex, field, (int) value);
    setField(taskIndex, field + 1, (int) (value >>> Integer.SIZE));
  }

  void setField(int taskIndex, int field, int value) {
    for (int number = 0; number < Integer.BYTES; number++) {
      int planeIndex = field * Integer.BYTES + number;
      byte part = (byte) (value >>> (number * Byte.SIZE));
      if (planes[planeIndex][taskIndex] != part) {
        if (planes[planeIndex] == ZEROS) {
          planes[planeIndex] = new byte[TASK_COUNT];
        }
        planes[planeIndex][taskIndex] = part;
      }
    }
  }
}
