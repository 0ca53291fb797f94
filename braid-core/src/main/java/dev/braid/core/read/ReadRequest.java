package dev.braid.core.read;

import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A read of several keys of one view.
 *
 * @param view the index in the job's plan
 * @param keys encoded keys, which may repeat
 * @param hasWindowSubsets whether {@code keys} are {@link WindowSubsets}
 * @param minimumVersion a row below this version counts as unavailable
 * @param isEvicted ends the read before its timeout, within one retry interval
 */
public record ReadRequest(
    int jobId,
    int view,
    List<byte[]> keys,
    boolean hasWindowSubsets,
    long minimumVersion,
    long timeoutNanos,
    BooleanSupplier isEvicted) {
  public ReadRequest(
      int jobId, int view, List<byte[]> keys, long minimumVersion, long timeoutNanos) {
    this(jobId, view, keys, false, minimumVersion, timeoutNanos, () -> false);
  }
}
