package dev.braid.core.routing;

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
    if ((length & 3) != 0) {
      for (int index = 0; index < (length & 3); index++) {
        hash ^= (key[tailOffset + index] & 0xFF) << (Byte.SIZE * index);
      }
      hash *= MULTIPLIER;
    }
    hash = (hash ^ (hash >>> 13)) * MULTIPLIER;
    return (hash ^ (hash >>> 15)) & Integer.MAX_VALUE;
  }
}
