package dev.braid.simulation;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.RandomWorkload;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What some seeds add to a run: an update of the job, exports, and perhaps a second job. */
final class JobLifeCycle {
  private static final double SECOND_JOB_SHARE = 0.4;

  private final Simulation simulation;
  private final JobShape shape;
  private final JobGrowth growth;
  private final List<ExportClient> exports = new ArrayList<>();
  private @Nullable SecondJob second;

  private record SecondJob(Simulation simulation, RandomWorkload workload) {}

  JobLifeCycle(Simulation simulation, JobShape shape) {
    this.simulation = simulation;
    this.shape = shape;
    this.growth = new JobGrowth(simulation);
  }

  /** The checkers expect an added view to count all events, so Kafka has to keep them. */
  boolean needsAllInput() {
    return growth.addsViews();
  }

  void submitJobs(boolean checksIsolation) {
    simulation.submitJob(growth.getInitialPlan());
    SimulationContext context = simulation.getContext();
    if (context.random().drawChance(SECOND_JOB_SHARE)) {
      Simulation other = simulation.createSecondJob();
      second =
          new SecondJob(
              other,
              new RandomWorkload(
                  context,
                  other.getKafka(),
                  other.getProducer(),
                  shape.viewCount(),
                  shape.window() != null));
      other.getCheckers().getScope().shareClusterWith(simulation.getCheckers().getScope());
      other.submitJob();
      second.workload().startProducing();
      if (checksIsolation) {
        other.runUntilAllTasksRun();
        other.getCheckers().startCheckingIsolation(other.getTopology());
      }
    }
    if (checksIsolation) {
      simulation.runUntilAllTasksRun();
    }
    growth.scheduleUpdate();
    for (int view = 0; view < shape.viewCount(); view++) {
      for (int owner = 0; owner < shape.parallelism().aggregateCount(); owner++) {
        exports.add(new ExportClient(simulation, new TaskId(TaskKind.AGGREGATE, view, owner)));
      }
    }
    exports.forEach(ExportClient::requestPage);
  }

  boolean isUpdated() {
    return growth.isUpdated();
  }

  /** Call it once all faults have ended. */
  void finishChanges() {
    growth.runUntilUpdated();
    if (second != null) {
      second.workload().stopProducing();
    }
  }

  /**
   * Call it once the first job has converged. Returns whether that converges again without the
   * second.
   */
  boolean checkExportsAndSecondJob() {
    int ownerCount = shape.parallelism().aggregateCount();
    for (int view : simulation.getTopology().plan().listActiveViews()) {
      exports
          .subList(view * ownerCount, (view + 1) * ownerCount)
          .forEach(ExportClient::runUntilPassEnds);
    }
    if (second != null) {
      second.simulation().runUntilConverged();
      second.simulation().getCheckers().getScope().removeBound();
      new LeakCheck(second.simulation()).deleteJobOfSharedCluster();
      simulation.getContext().coverage().countPath("second job converged");
    }
    return simulation.runUntilConverged();
  }
}
