package dev.braid.core.routing;

import dev.braid.base.bytes.ByteWords;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * MurmurHash2 with the seed of Kafka's default partitioner, so that owners align with result
 * partitions.
 */
final class Murmur2 {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int SEED = 0x9747b28c;
  private static final int MULTIPLIER = 0x5bd1e995;

  private Murmur2() {}

  /** Returns the hash without its sign bit. */
  static int hashKey(byte[] key, int offset, int length) {
    int hash = SEED ^ length;
    int tailOffset = offset + (length & ~3);
    for (int index = offset; index < tailOffset; index += Integer.BYTES) {
      int word = (int) INT.get(key, index) * MULTIPLIER;
      hash = (hash * MULTIPLIER) ^ ((word ^ (word >>> 24)) * MULTIPLIER);
    }
    // Without a tail, this multiplies by 1.
    int tailMask = -(length & 3) >> 31;
    hash ^= (int) ByteWords.readPrefix(key, tailOffset, length & 3);
    hash *= 1 + ((MULTIPLIER - 1) & tailMask);
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return (hash ^ (hash >>> 15)) & Integer.MAX_VALUE;
  }
}
