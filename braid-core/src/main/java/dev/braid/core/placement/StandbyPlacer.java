package dev.braid.core.placement;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Gives aggregate tasks a standby in another rack. The other kinds have no runs to cache. The
 * standbys of one rack's tasks spread evenly, because they all start tasks when that rack is lost.
 */
public final class StandbyPlacer {
  private final ClusterState state;
  private final List<WorkerSession> candidates;
  private final Map<Integer, Integer> counts = new HashMap<>();
  private final Map<String, Map<Integer, Integer>> countsByProtectedRack = new HashMap<>();
  private final List<TaskPlacement> unprotectedTasks = new ArrayList<>();

  /** Prepares to place standbys on {@code candidates}, which must span two racks or more. */
  public StandbyPlacer(ClusterState state, List<WorkerSession> candidates) {
    this.state = state;
    this.candidates = candidates;
    for (TaskPlacement placement : state.listPlacements()) {
      JobState job = Objects.requireNonNull(state.findJob(placement.jobId()));
      if (!job.isRunning()
          || !placement.isAssigned()
          || placement.task().kind() != TaskKind.AGGREGATE
          || job.getTopology().isDropped(placement.task())) {
        continue;
      }
      if (placement.successor() == null) {
        unprotectedTasks.add(placement);
      } else {
        countStandby(placement);
      }
    }
  }

  /** Returns whether the job runs and has an aggregate task without a standby. */
  public static boolean needsStandbys(JobState job) {
    JobTopology topology = job.getTopology();
    return job.isRunning()
        && job.countStandbys()
            < topology.plan().countActiveViews() * topology.parallelism().aggregateCount();
  }

  /** Returns at most {@code maxTaskCount} tasks with their new standbys. */
  public List<TaskPlacement> placeStandbys(int maxTaskCount) {
    return unprotectedTasks.stream().limit(maxTaskCount).map(this::placeStandby).toList();
  }

  private TaskPlacement placeStandby(TaskPlacement placement) {
    String rack = getRack(placement);
    Map<Integer, Integer> rackCounts = countsByProtectedRack.getOrDefault(rack, Map.of());
    WorkerSession standby =
        candidates.stream()
            .filter(session -> !session.getNode().rack().equals(rack))
            .min(compareCountsPerLoop(rackCounts).thenComparing(compareCountsPerLoop(counts)))
            .orElseThrow();
    int loop = counts.getOrDefault(standby.id(), 0) % standby.registration().loopCount();
    TaskPlacement placed =
        placement.withSuccessor(new Successor(standby.id(), loop, Successor.Phase.STANDBY));
    countStandby(placed);
    return placed;
  }

  private static Comparator<WorkerSession> compareCountsPerLoop(Map<Integer, Integer> counts) {
    return Comparator.comparingDouble(
        session ->
            (double) counts.getOrDefault(session.id(), 0) / session.registration().loopCount());
  }

  private void countStandby(TaskPlacement placement) {
    counts.merge(placement.getSuccessorSession(), 1, Integer::sum);
    countsByProtectedRack
        .computeIfAbsent(getRack(placement), rack -> new HashMap<>())
        .merge(placement.getSuccessorSession(), 1, Integer::sum);
  }

  private String getRack(TaskPlacement placement) {
    return Objects.requireNonNull(state.findSession(placement.session())).getNode().rack();
  }
}
