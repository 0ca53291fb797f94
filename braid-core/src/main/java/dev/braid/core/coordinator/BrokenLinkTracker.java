package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.WorkerSession;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  /** The first report already follows a failed attempt to connect, and they come every 500 ms. */
  private static final long MIN_LINK_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(5);

  private final Clock clock;
  private final FailureDetector detector;
  private final Map<Link, ReportPeriod> links = new LinkedHashMap<>();
  private String movedAddress = "";
  private long backoffNanos;
  private long backoffEndNanos;

  private record Link(int fromSession, int toSession) {}

  BrokenLinkTracker(Clock clock, FailureDetector detector) {
    this.clock = clock;
    this.detector = detector;
  }

  void recordReport(ControlMessage.BrokenLinks report) {
    long now = clock.getNanos();
    for (String address : report.peerAddresses()) {
      WorkerSession peer = detector.findSessionByAddress(address);
      if (peer != null && detector.isHealthy(peer.id()) && detector.isHealthy(report.session())) {
        links.compute(
            new Link(report.session(), peer.id()),
            (link, period) -> ReportPeriod.addReport(period, now, REPORT_TIMEOUT_NANOS));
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

  /**
   * Counts the broken links between healthy, eligible sessions, for each end of a lasting one.
   * Younger links count too, because the reports of one fault do not all start at the same moment.
   */
  private Map<Integer, Integer> countLinks(IntPredicate isEligible) {
    IntPredicate isCounted = isEligible.and(detector::isHealthy);
    Map<Integer, Integer> linkCounts = new TreeMap<>();
    Set<Integer> lastingEnds = new HashSet<>();
    links.forEach(
        (link, period) -> {
          List<Integer> ends = List.of(link.fromSession(), link.toSession());
          if (ends.stream().allMatch(isCounted::test)) {
            ends.forEach(sessionId -> linkCounts.merge(sessionId, 1, Integer::sum));
            if (period.getDurationNanos() >= MIN_LINK_AGE_NANOS) {
              lastingEnds.addAll(ends);
            }
          }
        });
    linkCounts.keySet().retainAll(lastingEnds);
    return linkCounts;
  }

  private boolean isExpired(ReportPeriod period) {
    return clock.getNanos() - period.lastNanos() > REPORT_TIMEOUT_NANOS;
  }
}
