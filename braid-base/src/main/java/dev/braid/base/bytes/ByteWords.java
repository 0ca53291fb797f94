package dev.braid.base.bytes;

/** Reads eight bytes of an array at once, as a little-endian word. */
public final class ByteWords {
  private ByteWords() {}

  /** Returns eight bytes that lie within the array. */
  public static long readWholeWord(byte[] bytes, int position) {
    return (long) ByteWriter.LONG.get(bytes, position);
  }

  /** Returns eight bytes, with zeros beyond the end of the array. */
  public static long readWord(byte[] bytes, int position) {
    return position <= bytes.length - Long.BYTES
        ? readWholeWord(bytes, position)
        : readLastWord(bytes, position);
  }

  /** Returns the first eight of the {@code length} bytes at {@code position}, padded with zeros. */
  public static long readPrefix(byte[] bytes, int position, int length) {
    return readWord(bytes, position) & createByteMask(length);
  }

  /** Returns the mask of a word's first {@code byteCount} bytes, which may be outside of 0 to 8. */
  public static long createByteMask(int byteCount) {
    // Two shifts, because Java takes a distance modulo 64.
    int halfDistance = Byte.SIZE / 2 * Math.max(0, Math.min(byteCount, Long.BYTES));
    return ~(-1L << halfDistance << halfDistance);
  }

  private static long readLastWord(byte[] bytes, int position) {
    long word = 0;
    for (int index = bytes.length - 1; index >= position; index--) {
      word = word << Byte.SIZE | (bytes[index] & 0xFF);
    }
    return word;
  }
}
