package dev.braid.state.table;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 64-bit hash of a key (XXH3). Stored formats and hot-key detection depend on its values. */
public final class KeyHash {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private KeyHash() {}

  public static long hashKey(byte[] key, int offset, int length) {
    return HASHER.hashBytesToLong(key, offset, length);
  }
}
