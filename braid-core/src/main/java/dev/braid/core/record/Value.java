package dev.braid.core.record;

import java.nio.charset.StandardCharsets;

/**
 * A reusable holder of one SQL value, whose type the plan knows. A VARCHAR is a range of UTF-8
 * bytes. Every other type is a number, with 0 and 1 for a BOOLEAN.
 */
final class Value {
  private static final byte[] NO_BYTES = {};

  boolean isNull = true;
  long number;
  byte[] bytes = NO_BYTES;
  int offset;
  int length;

  boolean isTrue() {
    return !isNull && number != 0;
  }

  void setNumber(long number) {
    this.isNull = false;
    this.number = number;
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

  void copyFrom(Value other) {
    setText(other.bytes, other.offset, other.length);
    number = other.number;
    isNull = other.isNull;
  }
}
