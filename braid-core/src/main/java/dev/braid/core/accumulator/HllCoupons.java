package dev.braid.core.accumulator;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.util.stream.IntStream;
import org.apache.datasketches.hash.MurmurHash3;
import org.apache.datasketches.hll.HllSketch;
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
  private static final double ALPHA = 0.5 / StrictMath.log(2);

  /** The hash function refuses an empty array, but not an empty range. */
  private static final byte[] PLACEHOLDER = new byte[1];

  private static final int FRACTION_BITS = 37;
  private static final int ZERO_COUNT_BITS = LOG_REGISTER_COUNT + 1;

  /**
   * For each rank, {@code 2^-rank} in fixed point, above a field that is 1 for rank zero. So one
   * addition for each register yields both inputs of the estimator.
   */
  private static final long[] SUMMANDS =
      IntStream.rangeClosed(0, MAX_RANK)
          .mapToLong(
              rank -> (((1L << FRACTION_BITS) >>> rank) << ZERO_COUNT_BITS) | (rank == 0 ? 1 : 0))
          .toArray();

  // The public way to give the estimator its input, HllSketch.heapify, needs the library's memory
  // module, of which no release runs on both JDK 17 and JDK 25.
  private static final MethodHandle CREATE_ARRAY;
  private static final MethodHandle SET_INVERSE_POWER_SUM;
  private static final MethodHandle SET_ZERO_COUNT;
  private static final MethodHandle GET_ESTIMATE;

  static {
    try {
      MethodHandles.Lookup lookup =
          MethodHandles.privateLookupIn(HllSketch.class, MethodHandles.lookup());
      Class<?> array = lookup.findClass(HllSketch.class.getPackageName() + ".Hll8Array");
      CREATE_ARRAY = lookup.findConstructor(array, methodType(void.class, int.class));
      SET_INVERSE_POWER_SUM =
          lookup.findVirtual(array, "putKxQ0", methodType(void.class, double.class));
      SET_ZERO_COUNT =
          lookup.findVirtual(array, "putNumAtCurMin", methodType(void.class, int.class));
      GET_ESTIMATE = lookup.findVirtual(array, "getCompositeEstimate", methodType(double.class));
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("this version of DataSketches has another Hll8Array", failure);
    }
  }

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

  /**
   * Uses Ertl's improved raw estimator (arXiv:1702.01284). No higher register raises its
   * denominator: one that leaves zero adds at most 1/2, and takes at least 1 from the zeros'
   * weight.
   */
  static long estimateMonotonicCount(byte[] registers) {
    long sums = sumRegisters(registers);
    double denominator = getInversePowerSum(sums);
    double power = (double) getZeroCount(sums) / REGISTER_COUNT;
    for (double factor = REGISTER_COUNT; power > 0 && power < 1; factor *= 2) {
      power *= power;
      denominator += factor * power;
    }
    return Math.round(ALPHA * REGISTER_COUNT * REGISTER_COUNT / denominator);
  }

  /** Uses the composite estimator, which depends only on two sums over the registers. */
  static long estimateCount(byte[] registers) {
    long sums = sumRegisters(registers);
    try {
      Object array = CREATE_ARRAY.invoke(LOG_REGISTER_COUNT);
      SET_INVERSE_POWER_SUM.invoke(array, getInversePowerSum(sums));
      SET_ZERO_COUNT.invoke(array, getZeroCount(sums));
      return Math.round((double) GET_ESTIMATE.invoke(array));
    } catch (Error failure) {
      throw failure;
    } catch (Throwable failure) {
      throw new IllegalStateException("the estimator of DataSketches has failed", failure);
    }
  }

  private static long sumRegisters(byte[] registers) {
    long sums = 0;
    for (byte rank : registers) {
      sums += SUMMANDS[rank];
    }
    return sums;
  }

  private static double getInversePowerSum(long sums) {
    return Math.scalb((double) (sums >>> ZERO_COUNT_BITS), -FRACTION_BITS);
  }

  private static int getZeroCount(long sums) {
    return (int) sums & ((1 << ZERO_COUNT_BITS) - 1);
  }
}
