package dev.braid.core.health;

import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a worker without tasks connected to the workers with sources, so that its first owner
 * subscribes at once. Those handshakes took a new JVM about a second. See journal/stolen-time.md.
 */
final class SourceConnections {
  /** The transport closes a connection after a minute without packets or probes. */
  private static final long REFRESH_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final HealthProber prober;
  private final String ownAddress;
  private @Nullable ConnectionWarmUp warmUp;
  private long refreshNanos;

  SourceConnections(HealthProber prober, String ownAddress) {
    this.prober = prober;
    this.ownAddress = ownAddress;
  }

  /** Probes all source workers again if the last probes are old, or one of them has timed out. */
  void maybeStartProbes(ClusterState state, long nowNanos) {
    if (warmUp == null
        || nowNanos >= refreshNanos
        || (warmUp.isFinished(nowNanos) && !warmUp.hasAllAnswers())) {
      warmUp = new ConnectionWarmUp(prober, listSourceAddresses(state), nowNanos);
      refreshNanos = nowNanos + REFRESH_INTERVAL_NANOS;
    }
  }

  void runRound(long nowNanos) {
    if (warmUp != null) {
      warmUp.runRound(nowNanos);
    }
  }

  /** Returns whether every source worker has answered its last probe. */
  boolean areAllConnected() {
    return warmUp != null && warmUp.hasAllAnswers();
  }

  private List<String> listSourceAddresses(ClusterState state) {
    return state.getJobs().stream()
        .filter(JobState::isRunning)
        .flatMap(job -> job.listSourcePlacements().stream())
        .map(task -> state.findSession(task.session()))
        .filter(Objects::nonNull)
        .map(session -> session.getNode().address())
        .filter(address -> !address.equals(ownAddress))
        .distinct()
        .toList();
  }
}
