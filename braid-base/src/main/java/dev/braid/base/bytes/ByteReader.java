package dev.braid.base.bytes;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/**
 * Reads what {@link ByteWriter} wrote from a range of an array. Every read is bounds-checked and
 * throws {@link FormatException} on truncated or malformed input.
 */
public final class ByteReader {
  private final byte[] bytes;
  private final int limit;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  public ByteReader(byte[] bytes, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, bytes.length);
    this.bytes = bytes;
    this.position = offset;
    this.limit = offset + length;
  }

  public byte[] getArray() {
    return bytes;
  }

  /** Returns the index in {@link #getArray} of the next byte. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Returns a reader of the remaining bytes that does not keep the whole array in memory. */
  public ByteReader copyRemaining() {
    return new ByteReader(Arrays.copyOfRange(bytes, position, limit));
  }

  /** Skips {@code length} bytes and returns the index in {@link #getArray} of the first. */
  public int skipBytes(int length) {
    if (length < 0 || length > limit - position) {
      throw new FormatException("expected " + length + " bytes, but " + getRemaining() + " remain");
    }
    int start = position;
    position += length;
    return start;
  }

  /** Returns the next byte as an unsigned value. */
  public int readByte() {
    return bytes[skipBytes(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return (int) ByteWriter.INT.get(bytes, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return (long) ByteWriter.LONG.get(bytes, skipBytes(Long.BYTES));
  }

  public long readVarLong() {
    if (position < limit && bytes[position] >= 0) {
      return bytes[position++];
    }
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new FormatException("varint is longer than 10 bytes");
  }

  /** Reads an unsigned varint that must fit in 31 bits. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new FormatException("varint " + Long.toUnsignedString(value) + " exceeds 31 bits");
    }
    return (int) value;
  }

  /** Reads the number of following elements, each of which takes at least one byte. */
  public int readCount() {
    int count = readVarInt();
    if (count > getRemaining()) {
      throw new FormatException(
          "count " + count + " exceeds the " + getRemaining() + " remaining bytes");
    }
    return count;
  }

  public long readSignedVarLong() {
    return decodeZigzag(readVarLong());
  }

  private static long decodeZigzag(long value) {
    return (value >>> 1) ^ -(value & 1);
  }

  public void readWords(long[] target, int offset, int count) {
    int next = position;
    for (int index = 0; index < count; index++) {
      long value = next < limit ? bytes[next] : -1;
      if (value >= 0) {
        next++;
      } else {
        position = next;
        value = readVarLong();
        next = position;
      }
      target[offset + index] = decodeZigzag(value);
    }
    position = next;
  }

  public long[] readSizedWords() {
    long[] words = new long[readCount()];
    readWords(words, 0, words.length);
    return words;
  }

  public byte[] readSizedBytes() {
    int start = skipBytes(readVarInt());
    return Arrays.copyOfRange(bytes, start, position);
  }

  /** Returns a reader of the next length-prefixed byte string, which shares this array. */
  public ByteReader readSizedSlice() {
    int length = readVarInt();
    return new ByteReader(bytes, skipBytes(length), length);
  }

  public String readString() {
    int length = readVarInt();
    return new String(bytes, skipBytes(length), length, StandardCharsets.UTF_8);
  }

  /** Reads a one-byte format version and refuses any other than {@code expectedVersion}. */
  public void checkFormatVersion(String formatName, int expectedVersion) {
    int version = readByte();
    if (version != expectedVersion) {
      throw new FormatException(
          formatName
              + " has format version "
              + version
              + ", but this release reads version "
              + expectedVersion);
    }
  }
}
