package dev.braid.core.coordinator;

import dev.braid.core.load.Utilization;
import dev.braid.core.placement.NodeInfo;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The cluster's members, as one coordinator sees them. */
public record ClusterStatus(
    long clusterId,
    long stateVersion,
    boolean isStoreReachable,
    List<CoordinatorStatus> coordinators,
    List<WorkerStatus> workers) {

  /** A coordinator that has registered. */
  public record CoordinatorStatus(NodeInfo node, boolean isReachable) {}

  /**
   * A worker's session. A revoked one is listed until it is fenced. {@code utilization} is null
   * before its first load report.
   */
  public record WorkerStatus(
      NodeInfo node,
      int session,
      int loopCount,
      WorkerState state,
      int taskCount,
      @Nullable Utilization utilization) {}

  /** The life cycle of a session. */
  public enum WorkerState {
    ACTIVE,
    /** It gets tasks only if no other worker can take them. */
    QUARANTINED,
    DRAINING,
    DRAINED,
    SUSPECTED,
    REVOKED
  }

  public int countActiveWorkers() {
    return (int) streamActiveWorkers().count();
  }

  public int countActiveLoops() {
    return streamActiveWorkers().mapToInt(WorkerStatus::loopCount).sum();
  }

  private Stream<WorkerStatus> streamActiveWorkers() {
    return workers.stream()
        .filter(
            worker ->
                worker.state() == WorkerState.ACTIVE || worker.state() == WorkerState.QUARANTINED);
  }
}
