package dev.braid.core.coordinator.store;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.Messenger;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Sends workers the stored state: changes as they are written, and what a worker is missing. */
public final class StatePublisher {
  /** The budget for snapshots: 67 MB a second, which is about 90 of them with 40,000 tasks. */
  private static final long NANOS_PER_SNAPSHOT_BYTE = 15;

  /** The unused budget that accumulates. It covers the workers of two machines. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final Clock clock;
  private final Messenger messenger;
  private final StateReplica replica;

  /**
   * The replies that lead to {@link #replyVersion}, by the version that they start from, or 0 for
   * the snapshot. All workers ask for the same one if a broadcast was lost or the cluster restarts.
   */
  private final Map<Long, byte[]> encodedReplies = new HashMap<>();

  private long replyVersion;

  /** When the snapshots that were sent have been paid for. */
  private long budgetEndNanos = Long.MIN_VALUE;

  public StatePublisher(Clock clock, Messenger messenger, StateReplica replica) {
    this.clock = clock;
    this.messenger = messenger;
    this.replica = replica;
  }

  /** Sends a stored change to every worker with a session, a revoked one included. */
  public void publishChange(StateChange change) {
    List<String> addresses =
        replica.getState().getSessions().stream()
            .map(session -> session.getNode().address())
            .distinct()
            .toList();
    messenger.broadcastMessage(addresses, new StateUpdate(List.of(change)));
  }

  /**
   * Drops a request for a snapshot that exceeds the budget. The worker repeats it, perhaps to
   * another coordinator, so a queue would send duplicates.
   */
  public void handleStateRequest(String workerAddress, long knownVersion) {
    ClusterState state = replica.getState();
    if (knownVersion >= state.getVersion()) {
      return;
    }
    if (replyVersion != state.getVersion()) {
      replyVersion = state.getVersion();
      encodedReplies.clear();
    }
    List<StateChange> changes = replica.listChangesAfter(knownVersion);
    long nowNanos = clock.getNanos();
    if (changes.isEmpty() && budgetEndNanos > nowNanos) {
      return;
    }
    byte[] reply =
        encodedReplies.computeIfAbsent(
            changes.isEmpty() ? 0 : knownVersion,
            baseVersion ->
                messenger.encodeMessage(
                    new StateUpdate(
                        changes.isEmpty() ? List.of(state.createSnapshot()) : changes)));
    if (changes.isEmpty()) {
      budgetEndNanos =
          Math.max(budgetEndNanos, nowNanos - BURST_NANOS) + reply.length * NANOS_PER_SNAPSHOT_BYTE;
    }
    messenger.sendEncodedMessage(workerAddress, reply);
  }
}
