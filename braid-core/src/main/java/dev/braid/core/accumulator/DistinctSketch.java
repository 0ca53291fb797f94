package dev.braid.core.accumulator;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.base.bytes.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * APPROX_COUNT_DISTINCT, as the HLL sketch of Apache DataSketches in a canonical form: the blob
 * depends only on the set of values, and not on their order or grouping. The library's own form
 * does, through its hash table and its HIP estimator (journal/distinct-counts.md).
 *
 * <pre>
 * sparse  fewer than 1,024 distinct coupons, as ascending little-endian ints
 * dense   4,096 registers of one byte
 * </pre>
 *
 * @param monotonic false in the views of earlier releases, whose published rows must keep their
 *     values
 */
public record DistinctSketch(@JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean monotonic)
    implements Accumulator {
  private static final int DENSE_BYTES = HllCoupons.REGISTER_COUNT;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Writes the sketch of one value, which is given as bytes. */
  public static void writeSketch(byte[] value, int offset, int length, ByteWriter target) {
    target.writeInt(HllCoupons.computeCoupon(value, offset, length));
  }

  @Override
  public byte[] mergeBlobs(byte[] left, byte[] right) {
    byte[] larger = left.length >= right.length ? left : right;
    byte[] smaller = left.length >= right.length ? right : left;
    if (smaller.length == DENSE_BYTES) {
      return mergeRegisters(larger, smaller);
    }
    if (larger.length == DENSE_BYTES) {
      return addToRegisters(larger, smaller);
    }
    byte[] union = mergeCoupons(larger, smaller);
    return union.length < DENSE_BYTES ? union : addToRegisters(new byte[DENSE_BYTES], union);
  }

  /** Two of 1,023 values share a coupon with a probability of 0.3%, so their count is the best. */
  @Override
  public byte[] computeResult(byte[] blob) {
    byte[] result = new byte[Long.BYTES];
    long count = blob.length == DENSE_BYTES ? estimateCount(blob) : blob.length / Integer.BYTES;
    LONG.set(result, 0, count);
    return result;
  }

  /** A dense blob covers more coupons than any sparse one. */
  private long estimateCount(byte[] registers) {
    return monotonic
        ? Math.max(DENSE_BYTES / Integer.BYTES, HllCoupons.estimateMonotonicCount(registers))
        : HllCoupons.estimateCount(registers);
  }

  private static byte[] mergeCoupons(byte[] larger, byte[] smaller) {
    byte[] union = null;
    int size = 0;
    int copied = 0;
    for (int position = 0; position < smaller.length; position += Integer.BYTES) {
      int coupon = (int) INT.get(smaller, position);
      int successor = findSuccessor(larger, copied, coupon);
      if (successor == larger.length || (int) INT.get(larger, successor) != coupon) {
        if (union == null) {
          union = new byte[larger.length + smaller.length - position];
        }
        System.arraycopy(larger, copied, union, size, successor - copied);
        size += successor - copied + Integer.BYTES;
        INT.set(union, size - Integer.BYTES, coupon);
        copied = successor;
      }
    }
    if (union == null) {
      return larger;
    }
    System.arraycopy(larger, copied, union, size, larger.length - copied);
    size += larger.length - copied;
    return size == union.length ? union : Arrays.copyOf(union, size);
  }

  /** Returns the first position from {@code start} on whose coupon is at least {@code coupon}. */
  private static int findSuccessor(byte[] coupons, int start, int coupon) {
    int low = start / Integer.BYTES;
    int high = coupons.length / Integer.BYTES;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if ((int) INT.get(coupons, middle * Integer.BYTES) < coupon) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * Integer.BYTES;
  }

  private static byte[] addToRegisters(byte[] registers, byte[] coupons) {
    byte[] result = registers;
    for (int position = 0; position < coupons.length; position += Integer.BYTES) {
      int coupon = (int) INT.get(coupons, position);
      int register = HllCoupons.getRegister(coupon);
      if (HllCoupons.getRank(coupon) > result[register]) {
        result = result == registers ? registers.clone() : result;
        result[register] = HllCoupons.getRank(coupon);
      }
    }
    return result;
  }

  /** Takes the maximum of eight registers at a time, which are all below 128. */
  private static byte[] mergeRegisters(byte[] left, byte[] right) {
    byte[] result = new byte[DENSE_BYTES];
    for (int position = 0; position < DENSE_BYTES; position += Long.BYTES) {
      long leftWord = (long) LONG.get(left, position);
      long rightWord = (long) LONG.get(right, position);
      long leftMask = ((((leftWord | HIGH_BITS) - rightWord) & HIGH_BITS) >>> 7) * 0xFF;
      LONG.set(result, position, (leftWord & leftMask) | (rightWord & ~leftMask));
    }
    return result;
  }
}
