package dev.braid.core.coordinator.grant;

import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.RestoreShare;
import dev.braid.core.placement.ClusterState;
import java.util.HashMap;
import java.util.Map;

/**
 * Divides the object store's capacity among the restoring workers, in proportion to the bytes that
 * each had to download. Those that start together then finish together, so the budget is in use
 * until the end. Every coordinator hears every heartbeat and computes the same shares, so nothing
 * is stored.
 */
public final class RestoreBudget {
  /** The rest of the capacity is left for checkpoints, compactions and the cluster's state. */
  private static final double RESTORE_FRACTION = 0.9;

  /** A worker that has almost finished can still look up a cold key for a waiting reader. */
  private static final long MIN_REQUESTS_PER_SECOND = 20;

  private final CoordinatorSettings settings;

  /**
   * The most bytes that were pending since none were. With shares by the pending bytes themselves,
   * the end of a restore would wait for all preloads.
   */
  private final Map<Integer, Long> peakBytesBySession = new HashMap<>();

  private long totalPeakBytes;
  private int workerCount = 1;

  public RestoreBudget(CoordinatorSettings settings) {
    this.settings = settings;
  }

  public void handleState(ClusterState state) {
    peakBytesBySession.keySet().removeIf(sessionId -> !state.isSessionActive(sessionId));
    totalPeakBytes = peakBytesBySession.values().stream().reduce(0L, Long::sum);
    workerCount = Math.max(1, state.getSessions().size());
  }

  /** Records what an active session has left to download, and returns its share. */
  public RestoreShare updateShare(int sessionId, long pendingBytes) {
    long previousPeakBytes = peakBytesBySession.getOrDefault(sessionId, 0L);
    long peakBytes = pendingBytes == 0 ? 0 : Math.max(previousPeakBytes, pendingBytes);
    peakBytesBySession.put(sessionId, peakBytes);
    totalPeakBytes += peakBytes - previousPeakBytes;
    if (!settings.hasRestoreBudget()) {
      return RestoreShare.UNLIMITED;
    }
    double bytesPerSecond = RESTORE_FRACTION * (double) settings.storeBytesPerSecond();
    if (pendingBytes == 0) {
      // This applies to a new restore until the next heartbeat. Other lookups are not restores.
      return new RestoreShare((long) (bytesPerSecond / workerCount), Long.MAX_VALUE);
    }
    double fraction = (double) peakBytes / (double) totalPeakBytes;
    double requestsPerSecond = RESTORE_FRACTION * (double) settings.storeRequestsPerSecond();
    return new RestoreShare(
        (long) (fraction * bytesPerSecond),
        Math.max(MIN_REQUESTS_PER_SECOND, (long) (fraction * requestsPerSecond)));
  }
}
