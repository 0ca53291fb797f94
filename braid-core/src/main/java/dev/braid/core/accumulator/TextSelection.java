package dev.braid.core.accumulator;

import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;

/**
 * MIN, MAX or LATEST of text. The blob is the UTF-8, for LATEST after the time, and blobs are
 * ordered by their bytes. So of two values with the same time, the greater one is the latest.
 */
public record TextSelection(Order order) implements Accumulator {
  /** Which blob wins. */
  public enum Order {
    MIN,
    MAX,
    LATEST
  }

  /** Writes the start of a blob of LATEST, whose unsigned byte order is the order of the times. */
  public static void writeTime(long time, ByteWriter target) {
    target.writeLong(Long.reverseBytes(time ^ Long.MIN_VALUE));
  }

  @Override
  public byte[] mergeBlobs(byte[] left, byte[] right) {
    int comparison = Arrays.compareUnsigned(right, left);
    return (order == Order.MIN ? comparison < 0 : comparison > 0) ? right : left;
  }

  @Override
  public byte[] computeResult(byte[] blob) {
    return order == Order.LATEST ? Arrays.copyOfRange(blob, Long.BYTES, blob.length) : blob;
  }
}
