package dev.braid.server.node;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Decides of which tasks a worker's disk cache may hold files. */
final class CacheRetention {
  /** The longest time for which rebalancing waits under the default settings. */
  private static final long MAX_SHARE_WAIT_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final String nodeId;
  private long settledNanos;

  CacheRetention(String nodeId, long nowNanos) {
    this.nodeId = nodeId;
    settledNanos = nowNanos;
  }

  /**
   * Lists the storage prefixes of the tasks that the worker runs or preloads. A worker that was
   * revoked or has restarted keeps those of all running tasks, until rebalancing has returned its
   * former ones.
   */
  List<String> listPrefixes(ClusterState state, long nowNanos) {
    List<WorkerSession> sessions =
        state.getSessions().stream().filter(each -> each.getNode().id().equals(nodeId)).toList();
    if (sessions.stream()
        .anyMatch(each -> !each.isRevoked() && each.mode() != WorkerSession.Mode.NEEDS_SHARE)) {
      settledNanos = nowNanos;
    }
    boolean awaitsShare = settledNanos < nowNanos && nowNanos - settledNanos < MAX_SHARE_WAIT_NANOS;
    Set<Integer> sessionIds = sessions.stream().map(WorkerSession::id).collect(Collectors.toSet());
    List<String> prefixes = new ArrayList<>();
    for (TaskPlacement task : state.listPlacements()) {
      JobState job = Objects.requireNonNull(state.findJob(task.jobId()));
      if (sessionIds.contains(task.session())
          || sessionIds.contains(task.getSuccessorSession())
          || (awaitsShare && job.isRunning())) {
        JobTopology topology = job.getTopology();
        prefixes.add(topology.getStoragePrefix(task.task()));
        Rescale rescale = topology.parallelism().rescale();
        if (rescale != null
            && !rescale.areChildrenIndependent()
            && task.task().kind() == TaskKind.AGGREGATE) {
          prefixes.add(topology.deriveParentJob().getStoragePrefix(rescale.getParent(task.task())));
        }
      }
    }
    return prefixes;
  }
}
