package dev.braid.core.record;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * A reusable holder of one SQL value, whose type the plan knows. A VARCHAR is a range of UTF-8
 * bytes. Every other type is a number, with 0 and 1 for a BOOLEAN.
 */
final class Value {
  static final String TOO_WIDE = "a number exceeds 64 bits";

  private static final byte[] NO_BYTES = {};

  boolean isNull = true;
  long number;

  /** Whether a column is NULL because the record lacks its field. Only valid if it is NULL. */
  boolean isMissing;

  /** The exact result of arithmetic beyond 64 bits, in which case {@link #number} is saturated. */
  @Nullable BigInteger wide;

  byte[] bytes = NO_BYTES;
  int offset;
  int length;

  /** Why the column or the operation that sets this holder has no value in the current record. */
  @Nullable String failure;

  /** The elements of an ARRAY column, whose text is its JSON and whose number is its length. */
  @Nullable JsonArray array;

  boolean isTrue() {
    return !isNull && number != 0;
  }

  void setNumber(long number) {
    this.isNull = false;
    this.number = number;
  }

  /** Sets the number of a holder that may have been {@link #wide}. */
  void setInteger(long integer) {
    setNumber(integer);
    if (wide != null) {
      wide = null;
    }
  }

  void setInteger(BigInteger integer) {
    boolean isWide = integer.bitLength() >= Long.SIZE;
    long saturated = integer.signum() < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    setNumber(isWide ? saturated : integer.longValue());
    wide = isWide ? integer : null;
  }

  /** Sets the number from the two words of a sum in a row. */
  void setSum(long low, long high) {
    if (high == 0) {
      setInteger(low);
    } else {
      setInteger(BigInteger.valueOf(high).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)));
    }
  }

  BigInteger toBigInteger() {
    return wide != null ? wide : BigInteger.valueOf(number);
  }

  /** Returns the index in {@link #bytes} after the text. */
  int getEnd() {
    return offset + length;
  }

  String decodeText() {
    return new String(bytes, offset, length, StandardCharsets.UTF_8);
  }

  void setBoolean(boolean value) {
    setNumber(value ? 1 : 0);
  }

  void setText(byte[] bytes, int offset, int length) {
    this.isNull = false;
    // Storing a reference runs the garbage collector's write barrier, and the array rarely changes.
    if (this.bytes != bytes) {
      this.bytes = bytes;
    }
    this.offset = offset;
    this.length = length;
  }

  void setText(String text) {
    byte[] encoded = text.getBytes(StandardCharsets.UTF_8);
    setText(encoded, 0, encoded.length);
  }

  /** Makes the value NULL, and drops its reference to an array. */
  void clearValue() {
    setText(NO_BYTES, 0, 0);
    isNull = true;
  }

  void copyFrom(Value other) {
    setText(other.bytes, other.offset, other.length);
    number = other.number;
    wide = other.wide;
    isNull = other.isNull;
  }
}
