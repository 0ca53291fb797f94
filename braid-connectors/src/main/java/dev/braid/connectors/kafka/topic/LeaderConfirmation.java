package dev.braid.connectors.kafka.topic;

import java.util.HashSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides, from the replicas' own metadata, that no leader after a given one had committed a record
 * when the replicas were queried (R7). A replica learns a leader epoch before it leads or follows
 * in it, so one of two kinds of evidence is enough. See journal/kafka-end-offsets.md.
 */
final class LeaderConfirmation {
  private final int leaderId;
  private final int leaderEpoch;
  private final int minInSyncReplicas;
  private final BooleanSupplier hasCurrentMetadata;
  private final Set<Integer> confirmingIds = new HashSet<>();
  private final Set<Integer> inSyncIds = new HashSet<>();
  private @Nullable PartitionState leaderState;
  private boolean isDeposed;
  private boolean isWaiting = true;

  /** {@code hasCurrentMetadata} tells whether the answering brokers can answer for silent ones. */
  LeaderConfirmation(
      int leaderId, int leaderEpoch, int minInSyncReplicas, BooleanSupplier hasCurrentMetadata) {
    this.hasCurrentMetadata = hasCurrentMetadata;
    this.leaderId = leaderId;
    this.leaderEpoch = leaderEpoch;
    this.minInSyncReplicas = minInSyncReplicas;
  }

  /** Adds the partition's state as the broker with {@code brokerId} reported it. */
  void addReport(int brokerId, PartitionState state) {
    if (state.leaderEpoch() > leaderEpoch) {
      isDeposed = true;
      return;
    }
    confirmingIds.add(brokerId);
    if (state.leaderEpoch() == leaderEpoch) {
      inSyncIds.addAll(state.inSyncReplicaIds());
      if (brokerId == leaderId) {
        leaderState = state;
      }
    }
  }

  /** Returns true if a replica knows a later leader epoch. */
  boolean isDeposed() {
    return isDeposed;
  }

  /** Call it when the replicas that have not reported are unreachable or late. */
  void stopWaiting() {
    isWaiting = false;
  }

  boolean isConfirmed() {
    if (isDeposed || leaderState == null) {
      return false;
    }
    int commitQuorum = Math.min(minInSyncReplicas, leaderState.replicaIds().size());
    // A later leader commits nothing unless commitQuorum replicas know its epoch.
    long unconfirmedCount =
        leaderState.replicaIds().stream().filter(id -> !confirmingIds.contains(id)).count();
    if (unconfirmedCount < commitQuorum) {
      // Isolated brokers never learn that min.insync.replicas was lowered.
      return unconfirmedCount == 0 || (!isWaiting && hasCurrentMetadata.getAsBoolean());
    }
    // While the in-sync set has at least commitQuorum members, only they can be elected. The
    // leader's metadata may lack a member that has just joined, so the others get time to object.
    // An isolated leader never learns of that member, or of its election.
    return !isWaiting
        && leaderState.inSyncReplicaIds().size() >= commitQuorum
        && confirmingIds.containsAll(inSyncIds)
        && hasCurrentMetadata.getAsBoolean();
  }
}
