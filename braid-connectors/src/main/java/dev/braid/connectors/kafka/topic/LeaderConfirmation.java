package dev.braid.connectors.kafka.topic;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides that a leader had no successor when its offsets were requested (R7). Either no replica
 * knows a later leader epoch, or the leader knows none although its metadata is current. See
 * journal/kafka-end-offsets.md.
 */
final class LeaderConfirmation {
  private final int leaderId;
  private final int leaderEpoch;
  private final Set<Integer> confirmingIds = new HashSet<>();
  private @Nullable PartitionState leaderState;
  private boolean isLeaderStateCurrent;
  private boolean isDeposed;

  LeaderConfirmation(int leaderId, int leaderEpoch) {
    this.leaderId = leaderId;
    this.leaderEpoch = leaderEpoch;
  }

  /**
   * Adds the partition's state as the broker with {@code brokerId} reported it.
   *
   * @param isCurrent whether Kafka's controller had confirmed that broker before the request
   */
  void addReport(int brokerId, PartitionState state, boolean isCurrent) {
    if (state.leaderEpoch() > leaderEpoch) {
      isDeposed = true;
      return;
    }
    confirmingIds.add(brokerId);
    if (state.leaderEpoch() == leaderEpoch && brokerId == leaderId) {
      leaderState = state;
      isLeaderStateCurrent |= isCurrent;
    }
  }

  /** Returns true if a replica knows a later leader epoch. */
  boolean isDeposed() {
    return isDeposed;
  }

  boolean isConfirmed() {
    return !isDeposed
        && leaderState != null
        && (isLeaderStateCurrent || confirmingIds.containsAll(leaderState.replicaIds()));
  }
}
