package dev.braid.core.sink;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.braid.state.table.KeyHash;

/** Creates the entries of one sink task. It is thread-safe. */
final class VersionHasher {
  private final Hasher64 seededHasher;

  /** {@code seed} must be random, so that no input can be chosen to make two keys collide. */
  VersionHasher(long seed) {
    this.seededHasher = Hashing.polymurHash2_0(0, seed);
  }

  VersionEntry createEntry(byte[] key, int offset, int length, long valueHash, long version) {
    long nonZeroHash = seededHasher.hashBytesToLong(key, offset, length) | 1;
    return new VersionEntry(KeyHash.hashKey(key, offset, length), nonZeroHash, valueHash, version);
  }
}
