package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.grant.GrantLog;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StopRecord;
import dev.braid.core.placement.WorkerSession;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The evidence that admits the replacements of a majority of the coordinators (R12). Silence is
 * none: the predecessors may grant leases beyond a partition. See
 * journal/coordinator-replacement.md.
 */
public final class TakeoverCheck {
  private static final Logger LOG = LoggerFactory.getLogger(TakeoverCheck.class);
  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Replacements that start together register within this time of each other's writes. */
  private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(4);

  private static final int MAX_NAMED_WORKER_COUNT = 10;

  private final Clock clock;
  private final GrantLog grants;
  private final PeerTracker peers;
  private long nextLogNanos = Long.MIN_VALUE;
  private long firstReportNanos = Long.MIN_VALUE;

  public TakeoverCheck(Clock clock, GrantLog grants, PeerTracker peers) {
    this.clock = clock;
    this.grants = grants;
    this.peers = peers;
  }

  /**
   * Returns the {@link CoordinatorRecord#hasTakeoverProof} of the process that replaces {@code
   * previous}.
   */
  static boolean hasProof(
      CoordinatorRecord previous, ProcessIdentity successor, ClusterState state) {
    if (!previous.isAdmitted() && !previous.hasTakeoverProof()) {
      // Evidence about the predecessor says nothing about the generation before it.
      return false;
    }
    return previous.identity().matchesDirectory(successor)
        || state.listStopRecords().stream().anyMatch(StopRecord::isConfirmed);
  }

  /**
   * Returns whether no worker that may run a task counts the grants of this process's predecessors.
   */
  boolean isAcknowledgedByWorkers(ClusterState state) {
    return Stream.concat(state.listActiveSessions().stream(), listBlockingSessions(state).stream())
        .allMatch(session -> grants.isInformed(session.id()));
  }

  /** Returns the message for the operator, if tasks wait for an admission that no delay brings. */
  public Optional<String> describeWait(ClusterState state) {
    List<CoordinatorRecord> records = state.getCoordinators();
    List<String> waitingIds =
        records.stream()
            .filter(TakeoverCheck::needsEvidence)
            .map(record -> record.node().id())
            .toList();
    long confirmingCount =
        IntStream.range(0, records.size())
            .filter(slot -> peers.isReachable(slot) && !needsEvidence(records.get(slot)))
            .count();
    if (waitingIds.isEmpty()
        || clock.getNanos() < firstReportNanos
        || confirmingCount >= state.getMajorityCount()) {
      return Optional.empty();
    }
    List<String> workerIds =
        listBlockingSessions(state).stream()
            .map(session -> session.getNode().id())
            .distinct()
            .toList();
    if (workerIds.isEmpty()) {
      return Optional.empty();
    }
    String workerNames =
        workerIds.stream().limit(MAX_NAMED_WORKER_COUNT).collect(Collectors.joining(", "))
            + (workerIds.size() > MAX_NAMED_WORKER_COUNT
                ? " and %d more".formatted(workerIds.size() - MAX_NAMED_WORKER_COUNT)
                : "");
    return Optional.of(
        ("Tasks wait because the replaced processes of these coordinators may still run: %s. They could"
                + " grant leases to the earlier processes of these workers: %s. Make sure that the replaced"
                + " coordinators have ended or use another store, then run `braid cluster fence`")
            .formatted(String.join(", ", waitingIds), workerNames));
  }

  public void handleChange(StateChange change) {
    if (!change.coordinators().isEmpty()) {
      firstReportNanos = clock.getNanos() + REPORT_DELAY_NANOS;
    }
  }

  public void maybeLogWait(ClusterState state) {
    if (clock.getNanos() >= nextLogNanos) {
      describeWait(state)
          .ifPresent(
              message -> {
                LOG.warn("{}", message);
                nextLogNanos = clock.getNanos() + LOG_INTERVAL_NANOS;
              });
    }
  }

  /** Returns the revoked sessions for which a task waits. */
  private List<WorkerSession> listBlockingSessions(ClusterState state) {
    Set<Integer> awaitedIds =
        state.listPlacements().stream()
            .flatMap(task -> task.unfencedSessions().stream())
            .collect(Collectors.toSet());
    return state.getSessions().stream()
        .filter(session -> awaitedIds.contains(session.id()))
        .toList();
  }

  private static boolean needsEvidence(CoordinatorRecord record) {
    return switch (record.admission()) {
      case ADMITTED -> false;
      case PENDING -> true;
      case TAKEOVER -> !record.hasTakeoverProof();
    };
  }
}
