package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.SourceColumn;

/** Where one text or integer column's value lies in each record of a {@link ColumnarEvaluator}. */
final class RangeColumn {
  /** A record with a longer key takes the general path, which bounds the size of a group. */
  static final int MAX_KEY_BYTES = 128;

  private static final int MISSING_LENGTH = -1;

  private final boolean isText;

  /** The start in the upper half, and the length in the lower. */
  private final long[] ranges = new long[ColumnarEvaluator.CAPACITY];

  private final Value number = new Value();
  private boolean isRequired;
  private int maxLength;

  RangeColumn(SourceColumn column) {
    isText = column.type() == ColumnType.VARCHAR;
    isRequired = !column.nullable();
    maxLength = isText ? Integer.MAX_VALUE : Field.MAX_SAFE_INTEGER_LENGTH;
  }

  boolean isText() {
    return isText;
  }

  /** Returns whether a record without the field has to take the general path. */
  boolean isRequired() {
    return isRequired;
  }

  void markAsKey() {
    isRequired = true;
    maxLength = MAX_KEY_BYTES;
  }

  /** Returns false if the value is too long. */
  boolean trySetRange(int row, int start, int end) {
    ranges[row] = (long) start << Integer.SIZE | (end - start);
    return end - start <= maxLength;
  }

  void setMissing(int row) {
    ranges[row] = Integer.toUnsignedLong(MISSING_LENGTH);
  }

  int getStart(int row) {
    return (int) (ranges[row] >>> Integer.SIZE);
  }

  /** Returns -1 if the field is missing. */
  int getLength(int row) {
    return (int) ranges[row];
  }

  /** Converts the value of an integer column whose field is present. */
  long parseNumber(byte[] bytes, int row) {
    number.setText(bytes, getStart(row), getLength(row));
    JsonText.parseInteger(number);
    return number.number;
  }

  void releaseRecords() {
    number.clearValue();
  }
}
