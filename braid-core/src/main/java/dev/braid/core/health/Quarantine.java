package dev.braid.core.health;

import dev.braid.core.health.WorkerHealth.Admission;
import dev.braid.core.health.WorkerHealth.SilentService;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps tasks off a new or revoked worker until it has reached every service, and every monitored
 * peer that has tasks. After a cut or a repeated revocation they must also stay reachable for a
 * period, which doubles with each revocation.
 */
final class Quarantine {
  private static final Logger LOG = LoggerFactory.getLogger(Quarantine.class);
  private static final long MIN_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(5);

  /** A revocation after this long a time outside the quarantine counts as the first. */
  private static final long RESET_NANOS = TimeUnit.MINUTES.toNanos(10);

  private static final long PROBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A peer that was paused or dead would have been revoked within this time. */
  private static final long SINGLE_PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final ThreadMonitor network;
  private Admission admission = Admission.STARTING;
  private long periodNanos;
  private long startNanos;
  private long lastFailureNanos;
  private long resetNanos;
  private volatile boolean isCutOff;

  Quarantine(ThreadMonitor network) {
    this.network = network;
  }

  Admission getAdmission() {
    return admission;
  }

  /** Returns whether the worker has no tasks and misses peers that have. Safe on any thread. */
  boolean isCutOff() {
    return isCutOff;
  }

  void handleRevocation() {
    startNanos = network.getRunningNanos();
    lastFailureNanos = startNanos;
    boolean isRepeated = admission == Admission.QUARANTINED || startNanos < resetNanos;
    periodNanos =
        isRepeated ? Math.min(MAX_PERIOD_NANOS, Math.max(MIN_PERIOD_NANOS, 2 * periodNanos)) : 0;
    admission = Admission.QUARANTINED;
  }

  /** Admits the worker if it has reached all services and {@code requiredLinks} for long enough. */
  void checkProof(List<MonitoredLink> requiredLinks, List<SilentService> silentServices) {
    long nowNanos = network.getRunningNanos();
    long missingCount = countUnansweredLinks(requiredLinks, PROBE_TIMEOUT_NANOS);
    // Another worker's failure must not make this one refuse the reads of all other keys (P3).
    isCutOff =
        2 * missingCount > requiredLinks.size()
            || countUnansweredLinks(requiredLinks, SINGLE_PEER_TIMEOUT_NANOS) > 0;
    // One job's Kafka may be gone for good. The coordinators know whether other workers reach it.
    List<SilentService> awaitedServices =
        silentServices.stream()
            .filter(silent -> silent.getSilenceNanos() < MAX_PERIOD_NANOS)
            .toList();
    boolean hasFailure =
        missingCount > 0 || awaitedServices.stream().anyMatch(SilentService::isOverdue);
    if (hasFailure && admission == Admission.QUARANTINED) {
      lastFailureNanos = nowNanos;
      periodNanos = Math.max(periodNanos, MIN_PERIOD_NANOS);
    }
    if (missingCount == 0
        && awaitedServices.isEmpty()
        && nowNanos - lastFailureNanos >= periodNanos
        && requiredLinks.stream().allMatch(link -> link.hasAnsweredSince(startNanos))) {
      admitWorker();
    }
  }

  void admitWorker() {
    if (admission == Admission.QUARANTINED) {
      resetNanos = network.getRunningNanos() + RESET_NANOS;
      LOG.info("This worker's quarantine has ended");
    }
    admission = Admission.ADMITTED;
    isCutOff = false;
  }

  private long countUnansweredLinks(List<MonitoredLink> links, long timeoutNanos) {
    return links.stream()
        .filter(link -> link.measureUnansweredNanos(network.getRunningNanos()) >= timeoutNanos)
        .count();
  }
}
