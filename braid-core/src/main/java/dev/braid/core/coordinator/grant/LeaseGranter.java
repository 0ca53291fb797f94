package dev.braid.core.coordinator.grant;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.CriticalSection;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage.Grant;
import dev.braid.core.control.ControlMessage.Heartbeat;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.Messenger;
import dev.braid.core.health.ExternalService;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.lease.SendTime;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StopRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers heartbeats from memory (R12), on any thread, so that no lease waits for planning, a
 * status or the store. It acts only under a {@link Permit} that the coordinator's own thread
 * renews. No method takes longer than one pass over the sessions.
 */
public final class LeaseGranter {
  /**
   * What the coordinator's thread knows of its right to grant.
   *
   * @param durationNanos for how long after {@code startTime} no takeover can have replaced this
   *     process unnoticed
   * @param storeDeadlineNanos from when the store counts as unreachable
   */
  public record Permit(
      SendTime startTime,
      long durationNanos,
      int slot,
      List<Integer> generations,
      boolean hasReadStore,
      long storeDeadlineNanos) {}

  private final CriticalSection section;
  private final Clock clock;
  private final ControlSettings settings;
  private final Messenger messenger;
  private final GrantLog grants;
  private final RestoreBudget restoreBudget;
  private final Map<Integer, Long> refusalEndNanosBySession = new HashMap<>();

  /** By session, the number of the last task report before one that was lost. */
  private final Map<Integer, Long> lossSequences = new HashMap<>();

  private ClusterState state = ClusterState.EMPTY;
  private @Nullable Permit permit;

  public LeaseGranter(
      ControlEnvironment environment,
      CoordinatorSettings coordinatorSettings,
      String ownAddress,
      GrantLog grants,
      CriticalSection section) {
    this.section = section;
    this.grants = grants;
    clock = environment.clock();
    settings = environment.settings();
    messenger = new Messenger(environment.transport(), ownAddress);
    restoreBudget = new RestoreBudget(coordinatorSettings);
  }

  /** Once it has returned, the grant log has every grant of the sessions that are not active. */
  public void handleState(ClusterState newState, @Nullable Permit newPermit) {
    section.runExclusively(
        () -> {
          state = newState;
          permit = newPermit;
          messenger.setClusterId(state.getClusterId());
          restoreBudget.handleState(state);
          lossSequences.keySet().removeIf(sessionId -> !newState.isSessionActive(sessionId));
        });
  }

  public void setPermit(@Nullable Permit newPermit) {
    section.runExclusively(() -> permit = newPermit);
  }

  /** Makes the session's next grant ask for the task reports after {@code receivedSequence}. */
  public void recordReportLoss(int sessionId, long receivedSequence) {
    section.runExclusively(() -> lossSequences.put(sessionId, receivedSequence));
  }

  /** Sends a grant for the heartbeat in {@code envelope} if it may, and returns whether it has. */
  public boolean tryGrantLease(Envelope envelope) {
    return section.computeExclusively(() -> grantIfPermitted(envelope));
  }

  private boolean grantIfPermitted(Envelope envelope) {
    Heartbeat heartbeat = (Heartbeat) envelope.message();
    int sessionId = heartbeat.session();
    Permit current = permit;
    if (current == null
        || hasExpired(current)
        || envelope.clusterId() != state.getClusterId()
        || !state.isSessionActive(sessionId)) {
      return false;
    }
    boolean isStoreReachable = clock.getNanos() < current.storeDeadlineNanos();
    if (isCopyOutdated(heartbeat, current)
        || isStoppedWithoutStore(isStoreReachable)
        || updatePartitionRefusal(heartbeat, isStoreReachable)) {
      return false;
    }

    grants.recordGrant(sessionId, clock.getNanos());
    int slot = current.slot();
    if (heartbeat.lease().knowsGeneration(slot, current.generations().get(slot))) {
      grants.recordInformedSession(sessionId, clock.getNanos());
    }
    messenger.sendMessage(
        envelope.senderAddress(),
        new Grant(
            heartbeat,
            slot,
            clock.getWallMillis(),
            current.generations(),
            state.getVersion(),
            Objects.requireNonNullElse(lossSequences.remove(sessionId), heartbeat.reportSequence()),
            restoreBudget.updateShare(sessionId, heartbeat.pendingRestoreBytes())));
    return true;
  }

  private boolean hasExpired(Permit current) {
    return PauseDetector.measureGapNanos(current.startTime(), SendTime.readClock(clock))
        > current.durationNanos();
  }

  /** A replacement of which no peer knew may have confirmed a revocation that the copy lacks. */
  private static boolean isCopyOutdated(Heartbeat heartbeat, Permit current) {
    return !current.hasReadStore() && heartbeat.lease().knowsGenerationAbove(current.generations());
  }

  /** A stop record admits a takeover, of which only the store would tell this process. */
  private boolean isStoppedWithoutStore(boolean isStoreReachable) {
    return !isStoreReachable && state.listStopRecords().stream().anyMatch(StopRecord::hasOutcome);
  }

  /**
   * Returns whether a current or recent partition forbids a grant. When a partition heals, Kafka
   * can answer the worker before a read of the store tells this process of a takeover.
   */
  private boolean updatePartitionRefusal(Heartbeat heartbeat, boolean isStoreReachable) {
    long nowNanos = clock.getNanos();
    if (isStoreReachable) {
      refusalEndNanosBySession.clear();
    } else if (missesAllKafkaClusters(heartbeat.health())) {
      // Both are probably in a network partition, beyond which a takeover may have replaced them.
      refusalEndNanosBySession.put(
          heartbeat.session(), nowNanos + settings.getStoreReconnectTimeoutNanos());
    }
    return nowNanos < refusalEndNanosBySession.getOrDefault(heartbeat.session(), Long.MIN_VALUE);
  }

  private boolean missesAllKafkaClusters(WorkerHealth health) {
    if (health.silentServices().isEmpty()) {
      return false;
    }
    List<ExternalService> kafkaClusters =
        state.listRunningJobs().stream()
            .flatMap(job -> ExternalService.listKafkaClusters(job.getTopology().plan()).stream())
            .toList();
    return !kafkaClusters.isEmpty() && kafkaClusters.stream().allMatch(health::isCutOffFrom);
  }
}
