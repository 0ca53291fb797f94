package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The tasks of all running jobs by stage, and their counts on the workers that may get tasks. */
final class ClusterLoad {
  /** From this many workers on, sources get workers of their own, which bounds the connections. */
  private static final int LARGE_CLUSTER_WORKER_COUNT = 256;

  private final Map<Integer, WorkerLoad> loads = new LinkedHashMap<>();
  private final List<List<TaskPlacement>> stages = new ArrayList<>();

  ClusterLoad(ClusterState state, List<WorkerSession> candidates) {
    candidates.forEach(session -> loads.put(session.id(), new WorkerLoad(session)));
    for (JobState job : state.getJobs()) {
      if (!job.isRunning()) {
        continue;
      }
      Map<Integer, List<TaskPlacement>> jobStages = new LinkedHashMap<>();
      for (TaskPlacement placement : job.listPlacements()) {
        jobStages
            .computeIfAbsent(TaskTable.getStageKey(placement.task()), key -> new ArrayList<>())
            .add(placement);
        WorkerLoad load = findWorker(placement.session());
        if (load != null) {
          load.countExistingTask(placement);
        }
      }
      stages.addAll(jobStages.values());
    }
    stages.sort(Comparator.comparing(stage -> !isSourceStage(stage)));
  }

  static boolean isSourceStage(List<TaskPlacement> stage) {
    return stage.get(0).task().kind() == TaskKind.SOURCE;
  }

  /** Returns the stages, those of sources first. The caller may replace their elements. */
  List<List<TaskPlacement>> getStages() {
    return stages;
  }

  List<WorkerLoad> listWorkers() {
    return List.copyOf(loads.values());
  }

  @Nullable WorkerLoad findWorker(int sessionId) {
    return loads.get(sessionId);
  }

  boolean isLargeCluster() {
    return loads.size() >= LARGE_CLUSTER_WORKER_COUNT;
  }

  /** Makes the workers' stage counts those of {@code stage}. */
  void countStageTasks(List<TaskPlacement> stage) {
    loads.values().forEach(WorkerLoad::clearStageCounts);
    for (TaskPlacement placement : stage) {
      WorkerLoad load = findWorker(placement.session());
      if (load != null) {
        load.countStageTask(placement);
      }
    }
  }
}
