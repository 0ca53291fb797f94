package dev.braid.state.table;

/**
 * The header of a key whose view is distributed by a prefix of its columns. It lets hashing and
 * routing place such a key without its view's plan. No other key starts with the marker, which
 * UTF-8 never contains.
 *
 * <pre>
 * 0  u8    0xFE
 * 1  u8    the number of buckets, less one
 * 2  u16   the length of the prefix, big-endian
 * 4  ...   the prefix, then the rest of the key
 * </pre>
 */
public final class DistributedKey {
  public static final int HEADER_BYTES = 4;
  public static final int MAX_BUCKET_COUNT = 256;

  private static final byte MARKER = (byte) 0xFE;

  private DistributedKey() {}

  public static boolean hasHeader(byte[] key, int offset, int length) {
    return length > HEADER_BYTES && key[offset] == MARKER;
  }

  /** Returns the index at which the encoded key starts, which is after the header if any. */
  public static int skipHeader(byte[] key, int offset, int length) {
    return hasHeader(key, offset, length) ? offset + HEADER_BYTES : offset;
  }

  /** Overwrites the first {@link #HEADER_BYTES} of {@code key}. */
  public static void writeHeader(byte[] key, int bucketCount, int prefixLength) {
    key[0] = MARKER;
    key[1] = (byte) (bucketCount - 1);
    key[2] = (byte) (prefixLength >>> Byte.SIZE);
    key[3] = (byte) prefixLength;
  }

  public static int getBucketCount(byte[] key, int offset) {
    return Byte.toUnsignedInt(key[offset + 1]) + 1;
  }

  /** The result never reaches beyond the key, so that any bytes can be hashed. */
  public static int getPrefixLength(byte[] key, int offset, int length) {
    return Math.min(
        Byte.toUnsignedInt(key[offset + 2]) << Byte.SIZE | Byte.toUnsignedInt(key[offset + 3]),
        length - HEADER_BYTES);
  }
}
