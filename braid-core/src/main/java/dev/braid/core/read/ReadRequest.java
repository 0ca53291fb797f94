package dev.braid.core.read;

import java.util.List;

/**
 * A read of several keys of one view.
 *
 * @param view the index in the job's plan
 * @param keys encoded keys, which may repeat
 * @param hasWindowSubsets whether {@code keys} are {@link WindowSubsets}
 * @param minimumVersion a row below this version counts as unavailable
 */
public record ReadRequest(
    int jobId,
    int view,
    List<byte[]> keys,
    boolean hasWindowSubsets,
    long minimumVersion,
    long timeoutNanos,
    ReadEviction eviction) {
  public ReadRequest(
      int jobId, int view, List<byte[]> keys, long minimumVersion, long timeoutNanos) {
    this(jobId, view, keys, false, minimumVersion, timeoutNanos, () -> false);
  }
}
