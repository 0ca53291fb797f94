package dev.braid.state.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 64-bit hash of a key (XXH3). Stored formats and hot-key detection depend on its values. */
public final class KeyHash {
  /**
   * The bits that a {@link DistributedKey} takes from its prefix, so that a prefix's keys lie in
   * one of 4,096 ranges. Tables index by the upper 32 bits, of which the other 20 tell those keys
   * apart.
   */
  public static final long PREFIX_MASK = -1L << 52;

  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private KeyHash() {}

  public static long hashKey(byte[] key, int offset, int length) {
    long hash = HASHER.hashBytesToLong(key, offset, length);
    return DistributedKey.hasHeader(key, offset, length)
        ? (hashPrefix(key, offset, length) & PREFIX_MASK) | (hash & ~PREFIX_MASK)
        : hash;
  }

  private static long hashPrefix(byte[] key, int offset, int length) {
    return HASHER.hashBytesToLong(
        key,
        offset + DistributedKey.HEADER_BYTES,
        DistributedKey.getPrefixLength(key, offset, length));
  }
}
