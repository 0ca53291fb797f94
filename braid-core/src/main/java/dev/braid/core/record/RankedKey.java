package dev.braid.core.record;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.DistributedKey;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * A key with its value in a {@link dev.braid.core.plan.RowOrder}. The best key is the least.
 *
 * @param score the unscaled value, negated in an ascending order, or null for SQL's NULL
 */
public record RankedKey(byte[] key, @Nullable BigInteger score) implements Comparable<RankedKey> {
  private static final Comparator<@Nullable BigInteger> SCORE_ORDER =
      Comparator.nullsLast(Comparator.<BigInteger>reverseOrder());

  public static RankedKey readFrom(ByteReader reader) {
    byte[] key = reader.readSizedBytes();
    byte[] score = reader.readSizedBytes();
    return new RankedKey(key, score.length == 0 ? null : new BigInteger(score));
  }

  public void writeTo(ByteWriter writer) {
    byte[] scoreBytes = score == null ? new byte[0] : score.toByteArray();
    writer.writeSizedBytes(key, 0, key.length);
    writer.writeSizedBytes(scoreBytes, 0, scoreBytes.length);
  }

  @Override
  public int compareTo(RankedKey other) {
    int order = SCORE_ORDER.compare(score, other.score);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            key,
            DistributedKey.skipHeader(key, 0, key.length),
            key.length,
            other.key,
            DistributedKey.skipHeader(other.key, 0, other.key.length),
            other.key.length);
  }
}
