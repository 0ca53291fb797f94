package dev.braid.base.bytes;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A growable byte array. Fixed-width integers are little-endian, and varints are LEB128. */
public final class ByteWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  /** {@link #writeBytes} is fastest if its source has this many bytes from the offset on. */
  public static final int SHORT_COPY_BYTES = 3 * Long.BYTES;

  private static final int MAX_RETAINED_BYTES = 4 << 10;
  private static final int MAX_ARRAY_BYTES = Integer.MAX_VALUE - 8;

  private byte[] bytes;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Returns the backing array, whose first {@link #size} bytes are valid until the next write. */
  public byte[] getArray() {
    return bytes;
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  /** Like {@link #clear}, and also drops an array that has grown beyond 4 KiB. */
  public void releaseArray() {
    size = 0;
    if (bytes.length > MAX_RETAINED_BYTES) {
      bytes = new byte[0];
    }
  }

  /** Discards all but the first {@code length} bytes. */
  public void truncate(int length) {
    size = Objects.checkIndex(length, size + 1);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  public void writeByte(int value) {
    ensureRemaining(1);
    bytes[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    ensureRemaining(Integer.BYTES);
    INT.set(bytes, size, value);
    size += Integer.BYTES;
  }

  /** Overwrites the four bytes at {@code position}, which were written before. */
  public void setInt(int position, int value) {
    INT.set(bytes, position, value);
  }

  public void writeLong(long value) {
    ensureRemaining(Long.BYTES);
    LONG.set(bytes, size, value);
    size += Long.BYTES;
  }

  /**
   * Writes the first {@code byteCount} bytes of {@code word}: none if negative, and at most eight.
   */
  public void writePrefix(long word, int byteCount) {
    ensureRemaining(Long.BYTES);
    LONG.set(bytes, size, word);
    size += Math.max(0, Math.min(byteCount, Long.BYTES));
  }

  /** Writes {@code value} as an unsigned varint. A negative value takes ten bytes. */
  public void writeVarLong(long value) {
    ensureRemaining(MAX_VARINT_BYTES);
    size = putVarLong(bytes, size, value);
  }

  /** Writes {@code value} as a zigzag varint. */
  public void writeSignedVarLong(long value) {
    writeVarLong(encodeZigzag(value));
  }

  /** Writes {@code count} words from {@code offset} on as zigzag varints, without the count. */
  public void writeWords(long[] words, int offset, int count) {
    ensureRemaining(count * MAX_VARINT_BYTES);
    int position = size;
    for (int index = 0; index < count; index++) {
      position = putVarLong(bytes, position, encodeZigzag(words[offset + index]));
    }
    size = position;
  }

  /** Writes the length of {@code words}, then each as a zigzag varint. */
  public void writeSizedWords(long[] words) {
    writeVarLong(words.length);
    writeWords(words, 0, words.length);
  }

  public void writeBytes(byte[] source, int offset, int length) {
    // The general copy branches on the length, which is costly for keys of varying length.
    if (length >= 0
        && length <= SHORT_COPY_BYTES
        && offset <= source.length - SHORT_COPY_BYTES
        && size <= bytes.length - SHORT_COPY_BYTES) {
      for (int index = 0; index < SHORT_COPY_BYTES; index += Long.BYTES) {
        LONG.set(bytes, size + index, (long) LONG.get(source, offset + index));
      }
    } else {
      ensureRemaining(length);
      System.arraycopy(source, offset, bytes, size, length);
    }
    size += length;
  }

  /** Writes {@code length} as a varint, then the bytes. */
  public void writeSizedBytes(byte[] source, int offset, int length) {
    writeVarLong(length);
    writeBytes(source, offset, length);
  }

  /** Writes the UTF-8 encoding of {@code value}, preceded by its length. */
  public void writeString(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    writeSizedBytes(encoded, 0, encoded.length);
  }

  private static long encodeZigzag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  private static int putVarLong(byte[] target, int start, long value) {
    int position = start;
    long remainder = value;
    while ((remainder & ~0x7FL) != 0) {
      target[position++] = (byte) (remainder | 0x80);
      remainder >>>= 7;
    }
    target[position++] = (byte) remainder;
    return position;
  }

  /** Grows the array, if needed, so that {@code byteCount} more bytes fit. */
  public void ensureRemaining(int byteCount) {
    if (bytes.length - size < byteCount) {
      int doubled = (int) Math.min(MAX_ARRAY_BYTES, 2L * bytes.length);
      bytes = Arrays.copyOf(bytes, Math.max(doubled, Math.addExact(size, byteCount)));
    }
  }
}
