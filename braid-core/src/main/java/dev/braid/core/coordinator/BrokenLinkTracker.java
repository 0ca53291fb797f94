package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.WorkerSession;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the worker to move when healthy workers cannot reach each other. Moving a worker revokes
 * its session, and keeps tasks off its next one for the back-off period.
 */
final class BrokenLinkTracker {
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(2500);
  private static final long MIN_LINK_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Clock clock;
  private final FailureDetector detector;
  private final Map<Link, ReportPeriod> links = new LinkedHashMap<>();
  private String movedAddress = "";
  private long backoffNanos;
  private long backoffEndNanos;

  private record Link(int fromSession, int toSession) {}

  private record ReportPeriod(long firstNanos, long lastNanos) {}

  BrokenLinkTracker(Clock clock, FailureDetector detector) {
    this.clock = clock;
    this.detector = detector;
  }

  void recordReport(ControlMessage.BrokenLinks report) {
    long now = clock.getNanos();
    for (String address : report.peerAddresses()) {
      WorkerSession peer = detector.findSessionByAddress(address);
      if (peer != null && detector.isHealthy(peer.id()) && detector.isHealthy(report.session())) {
        links.merge(
            new Link(report.session(), peer.id()),
            new ReportPeriod(now, now),
            (old, added) -> isExpired(old) ? added : new ReportPeriod(old.firstNanos(), now));
      }
    }
  }

  /**
   * Starts the back-off if {@code change} moves a worker. Call it before the detector is updated.
   */
  void handleChange(StateChange change) {
    links.values().removeIf(this::isExpired);
    if (links.isEmpty()) {
      return;
    }
    Map<Integer, Integer> linkCounts = countLinks(sessionId -> true);
    for (WorkerSession session : change.sessions()) {
      if (session.isRevoked() && linkCounts.containsKey(session.id())) {
        long now = clock.getNanos();
        boolean isRecurring = now - backoffEndNanos < MAX_BACKOFF_NANOS;
        backoffNanos =
            Math.max(
                MIN_BACKOFF_NANOS, isRecurring ? Math.min(MAX_BACKOFF_NANOS, 2 * backoffNanos) : 0);
        backoffEndNanos = now + backoffNanos;
        movedAddress = session.getNode().address();
      }
    }
  }

  /** Returns whether tasks should avoid this session because its worker was moved lately. */
  boolean isExcluded(WorkerSession session) {
    return clock.getNanos() < backoffEndNanos && session.getNode().address().equals(movedAddress);
  }

  /** Returns the worker with the most broken links, and among those the fewest tasks, or null. */
  @Nullable WorkerSession selectWorkerToMove(ClusterState state) {
    links.values().removeIf(this::isExpired);
    if (clock.getNanos() < backoffEndNanos || countLinks(sessionId -> true).isEmpty()) {
      return null;
    }
    Map<Integer, Integer> taskCounts = state.countTasksBySession();
    return countLinks(taskCounts::containsKey).entrySet().stream()
        .max(
            Map.Entry.<Integer, Integer>comparingByValue()
                .thenComparingInt(entry -> -taskCounts.getOrDefault(entry.getKey(), 0)))
        .map(entry -> state.findSession(entry.getKey()))
        .orElse(null);
  }

  /** Counts, for each session, its lasting broken links between healthy, eligible sessions. */
  private Map<Integer, Integer> countLinks(IntPredicate isEligible) {
    IntPredicate isCounted = isEligible.and(detector::isHealthy);
    Map<Integer, Integer> linkCounts = new TreeMap<>();
    links.forEach(
        (link, period) -> {
          if (period.lastNanos() - period.firstNanos() >= MIN_LINK_AGE_NANOS
              && isCounted.test(link.fromSession())
              && isCounted.test(link.toSession())) {
            linkCounts.merge(link.fromSession(), 1, Integer::sum);
            linkCounts.merge(link.toSession(), 1, Integer::sum);
          }
        });
    return linkCounts;
  }

  private boolean isExpired(ReportPeriod period) {
    return clock.getNanos() - period.lastNanos() > REPORT_TIMEOUT_NANOS;
  }
}
