package dev.braid.server.api;

import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.ClusterStatus.CoordinatorStatus;
import dev.braid.core.coordinator.ClusterStatus.WorkerState;
import dev.braid.core.coordinator.ClusterStatus.WorkerStatus;
import dev.braid.core.load.Utilization;
import dev.braid.core.placement.NodeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reply of {@code GET /v1/cluster}. */
record ClusterReport(
    List<WorkerEntry> workers,
    List<CoordinatorEntry> coordinators,
    boolean storageIsReachable,
    @Nullable LoadSummary load) {
  private static final String LIVE = "live";

  record WorkerEntry(
      String id,
      String rack,
      String address,
      String url,
      String state,
      int loopCount,
      int taskCount,
      @Nullable Integer utilizationPercent) {}

  record CoordinatorEntry(String id, String address, String url, String state) {}

  static ClusterReport describeCluster(ClusterStatus status) {
    return new ClusterReport(
        status.workers().stream().map(ClusterReport::describeWorker).toList(),
        status.coordinators().stream().map(ClusterReport::describeCoordinator).toList(),
        status.isStoreReachable(),
        LoadSummary.summarizeWorkers(status.workers()));
  }

  private static WorkerEntry describeWorker(WorkerStatus worker) {
    NodeInfo node = worker.node();
    String state = worker.state() == WorkerState.ACTIVE ? LIVE : Labels.formatEnum(worker.state());
    Utilization utilization = worker.utilization();
    return new WorkerEntry(
        node.id(),
        node.rack(),
        node.address(),
        node.url(),
        state,
        worker.loopCount(),
        worker.taskCount(),
        utilization == null || worker.state() == WorkerState.SUSPECTED
            ? null
            : utilization.percent());
  }

  private static CoordinatorEntry describeCoordinator(CoordinatorStatus coordinator) {
    NodeInfo node = coordinator.node();
    return new CoordinatorEntry(
        node.id(), node.address(), node.url(), coordinator.isReachable() ? LIVE : "unreachable");
  }
}
