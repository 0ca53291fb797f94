package dev.braid.simulation.checker;

import dev.braid.simulation.workload.KeyHistory;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/**
 * The sinks that an update adds to existing views. They must get every window that had not expired
 * when the update succeeded.
 */
final class LateSinks {
  private final BitSet sinks = new BitSet();

  /** The keys for which a read that began after the update has returned a value. */
  private final Set<KeyHistory> liveKeys = new HashSet<>();

  private long updateNanos = Long.MAX_VALUE;

  void addSink(int sink) {
    sinks.set(sink);
  }

  void recordUpdateSuccess(long nowNanos) {
    updateNanos = Math.min(updateNanos, nowNanos);
  }

  void recordObservation(Observation observation) {
    if (observation instanceof Observation.Read read
        && read.requestNanos() >= updateNanos
        && read.isAvailable()
        && !read.isExpired()) {
      liveKeys.add(read.key());
    }
  }

  boolean isLate(int sink) {
    return sinks.get(sink);
  }

  /** Returns whether {@code key} may have expired before {@code sink} was added. */
  boolean mayOmit(int sink, KeyHistory key) {
    return isLate(sink) && key.getExpiryNanos() <= updateNanos && !liveKeys.contains(key);
  }
}
