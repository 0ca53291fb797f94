package dev.braid.core.accumulator;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.apache.datasketches.hash.MurmurHash3;
import org.apache.datasketches.hll.HllSketch;
import org.apache.datasketches.hll.TgtHllType;
import org.apache.datasketches.thetacommon.ThetaUtil;

/**
 * The hash and the estimator of the DataSketches HLL sketch. A coupon is that library's digest of a
 * value: a rank in the upper 6 bits, and an address in the lower 26. It is part of the stored
 * format.
 */
final class HllCoupons {
  private static final int LOG_REGISTER_COUNT = 12;
  static final int REGISTER_COUNT = 1 << LOG_REGISTER_COUNT;

  private static final int ADDRESS_BITS = 26;
  private static final int MAX_RANK = 63;

  /** The hash function refuses an empty array, but not an empty range. */
  private static final byte[] PLACEHOLDER = new byte[1];

  /**
   * The public way to fill a sketch's registers, {@code HllSketch.heapify}, needs the library's
   * memory module, of which no release runs on both JDK 17 and JDK 25.
   */
  private static final MethodHandle UPDATE_WITH_COUPON = findCouponUpdate();

  private HllCoupons() {}

  static int computeCoupon(byte[] value, int offset, int length) {
    long[] hash =
        MurmurHash3.hash(
            length == 0 ? PLACEHOLDER : value,
            length == 0 ? 0 : offset,
            length,
            ThetaUtil.DEFAULT_UPDATE_SEED);
    int rank = Math.min(MAX_RANK, Long.numberOfLeadingZeros(hash[1]) + 1);
    return (rank << ADDRESS_BITS) | ((int) hash[0] & ((1 << ADDRESS_BITS) - 1));
  }

  static int getRegister(int coupon) {
    return coupon & (REGISTER_COUNT - 1);
  }

  static byte getRank(int coupon) {
    return (byte) (coupon >>> ADDRESS_BITS);
  }

  /** Uses the composite estimator, which depends on the registers alone. */
  static long estimateCount(byte[] registers) {
    HllSketch sketch = new HllSketch(LOG_REGISTER_COUNT, TgtHllType.HLL_8);
    try {
      for (int register = 0; register < REGISTER_COUNT; register++) {
        UPDATE_WITH_COUPON.invokeExact(sketch, (registers[register] << ADDRESS_BITS) | register);
      }
    } catch (RuntimeException | Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("HllSketch.couponUpdate has failed", failure);
    }
    return Math.round(sketch.getCompositeEstimate());
  }

  private static MethodHandle findCouponUpdate() {
    try {
      return MethodHandles.privateLookupIn(HllSketch.class, MethodHandles.lookup())
          .findVirtual(
              HllSketch.class, "couponUpdate", MethodType.methodType(void.class, int.class));
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this version of DataSketches lacks HllSketch.couponUpdate", failure);
    }
  }
}
