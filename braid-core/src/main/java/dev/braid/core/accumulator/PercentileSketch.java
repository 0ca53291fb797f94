package dev.braid.core.accumulator;

import dev.braid.base.bytes.ByteWords;
import dev.braid.base.bytes.ByteWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * APPROX_PERCENTILE, as counts in fixed buckets. It uses only integer arithmetic, so the blob
 * depends only on the multiset of values (journal/percentiles.md).
 *
 * <pre>
 * blob   big-endian words in ascending order, one for each bucket with a value
 * word   a signed bucket of 14 bits, then its count of 50 bits
 * </pre>
 *
 * Each magnitude below 128 has its own bucket, and each higher power of two has 64.
 *
 * @param unscaledFraction the fraction from 0 to 1, multiplied by {@code 10^fractionScale}
 */
public record PercentileSketch(long unscaledFraction, int fractionScale) implements Accumulator {
  private static final int COUNT_BITS = 50;
  private static final long COUNT_MASK = (1L << COUNT_BITS) - 1;
  private static final int MANTISSA_BITS = 6;

  /** Writes the sketch of one value. */
  public static void writeSketch(long value, ByteWriter target) {
    long magnitude = value == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(value);
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(magnitude) - MANTISSA_BITS - 1);
    long bucket = ((long) shift << MANTISSA_BITS) + (magnitude >> shift);
    target.writeLong(Long.reverseBytes(((Long.signum(value) * bucket) << COUNT_BITS) | 1));
  }

  @Override
  public byte[] mergeBlobs(byte[] left, byte[] right) {
    byte[] larger = left.length >= right.length ? left : right;
    byte[] smaller = left.length >= right.length ? right : left;
    ByteBuffer sum =
        ByteBuffer.allocate(larger.length + Long.BYTES * countNewBuckets(larger, smaller));
    int copiedBytes = 0;
    for (int position = 0; position < smaller.length; position += Long.BYTES) {
      long word = readWord(smaller, position);
      int successor = findSuccessor(larger, copiedBytes, word);
      boolean hasBucket = hasBucket(larger, successor, word);
      sum.put(larger, copiedBytes, successor - copiedBytes);
      sum.putLong(hasBucket ? word + (readWord(larger, successor) & COUNT_MASK) : word);
      copiedBytes = hasBucket ? successor + Long.BYTES : successor;
    }
    sum.put(larger, copiedBytes, larger.length - copiedBytes);
    return sum.array();
  }

  /** Returns the middle of the bucket that holds the value which PERCENTILE_DISC selects. */
  @Override
  public byte[] computeResult(byte[] blob) {
    long valueCount = 0;
    for (int position = 0; position < blob.length; position += Long.BYTES) {
      valueCount += readWord(blob, position) & COUNT_MASK;
    }
    long rank =
        BigDecimal.valueOf(unscaledFraction, fractionScale)
            .multiply(BigDecimal.valueOf(valueCount))
            .setScale(0, RoundingMode.CEILING)
            .longValueExact();
    int position = 0;
    while (rank > (readWord(blob, position) & COUNT_MASK)) {
      rank -= readWord(blob, position) & COUNT_MASK;
      position += Long.BYTES;
    }
    ByteWriter result = new ByteWriter(Long.BYTES);
    result.writeLong(computeMidpoint((int) (readWord(blob, position) >> COUNT_BITS)));
    return result.toByteArray();
  }

  private static long computeMidpoint(int bucket) {
    int shift = Math.max(0, (Math.abs(bucket) >> MANTISSA_BITS) - 1);
    long lowerBound = (long) (Math.abs(bucket) - (shift << MANTISSA_BITS)) << shift;
    return Integer.signum(bucket) * (lowerBound + (1L << shift) / 2);
  }

  private static int countNewBuckets(byte[] larger, byte[] smaller) {
    int bucketCount = 0;
    int successor = 0;
    for (int position = 0; position < smaller.length; position += Long.BYTES) {
      long word = readWord(smaller, position);
      successor = findSuccessor(larger, successor, word);
      bucketCount += hasBucket(larger, successor, word) ? 0 : 1;
    }
    return bucketCount;
  }

  private static boolean hasBucket(byte[] blob, int position, long word) {
    return position < blob.length && readWord(blob, position) >> COUNT_BITS == word >> COUNT_BITS;
  }

  /**
   * Returns the first position from {@code start} on whose bucket is at least that of {@code word}.
   */
  private static int findSuccessor(byte[] blob, int start, long word) {
    int low = start / Long.BYTES;
    int high = blob.length / Long.BYTES;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (readWord(blob, middle * Long.BYTES) < (word & ~COUNT_MASK)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * Long.BYTES;
  }

  private static long readWord(byte[] blob, int position) {
    return Long.reverseBytes(ByteWords.readWholeWord(blob, position));
  }
}
