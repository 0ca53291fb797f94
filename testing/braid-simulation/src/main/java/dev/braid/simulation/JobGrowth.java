package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An operator who submits the job without its last views and sinks, and adds them later. */
final class JobGrowth {
  private static final long RETRY_INTERVAL_NANOS = 700 * MILLISECOND;

  private final Simulation simulation;
  private final SimulationContext context;
  private final SeededRandom random;
  private final JobPlan plan;
  private final JobPlan initialPlan;
  private boolean injectsFaults = true;
  private boolean isUpdated;

  JobGrowth(Simulation simulation) {
    this.simulation = simulation;
    this.context = simulation.getContext();
    this.random = context.random().split();
    this.plan = simulation.getPlan();
    int viewCount = random.drawChance(0.7) ? 1 : plan.views().size();
    List<SinkPlan> sinks =
        plan.sinks().stream()
            .limit(random.nextInt(Math.max(1, plan.sinks().size())))
            .takeWhile(sink -> sink.view() < viewCount)
            .toList();
    initialPlan = new JobPlan(plan.source(), plan.views().subList(0, viewCount), sinks);
    isUpdated = !addsViews() && sinks.size() == plan.sinks().size();
  }

  JobPlan getInitialPlan() {
    return initialPlan;
  }

  boolean addsViews() {
    return initialPlan.views().size() < plan.views().size();
  }

  void scheduleUpdate() {
    for (int sink = initialPlan.sinks().size(); sink < plan.sinks().size(); sink++) {
      if (plan.sinks().get(sink).view() < initialPlan.views().size()) {
        simulation.getCheckers().recordLateSink(sink);
      }
    }
    List<TaskId> existingTasks = simulation.getTopology().listTasks();
    listAffectedTasks().stream()
        .filter(task -> !existingTasks.contains(task))
        .forEach(simulation.getCheckers().getScope()::declareAddedTask);
    context.scheduler().schedule(random.nextLong(8 * SECOND), this::requestUpdate);
  }

  boolean isUpdated() {
    return isUpdated;
  }

  void runUntilUpdated() {
    injectsFaults = false;
    simulation.runUntil("the job is updated", () -> isUpdated);
  }

  private void requestUpdate() {
    if (isUpdated) {
      return;
    }
    JobUpdate update = createUpdate();
    random
        .chooseElement(simulation.getCluster().listCoordinators())
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .updateJob(
                        update,
                        Callback.of(
                            this::handleUpdate,
                            failure ->
                                context
                                    .trace()
                                    .recordEvent(
                                        "operator", "update failed: " + failure.getMessage()))));
    context.scheduler().schedule(RETRY_INTERVAL_NANOS, this::requestUpdate);
  }

  private JobUpdate createUpdate() {
    JobSubmission whole = simulation.createSubmission(plan);
    Map<String, ResultTopic> results = new HashMap<>();
    for (int sink = 0; sink < plan.sinks().size(); sink++) {
      results.put(plan.sinks().get(sink).name(), whole.results().get(sink));
    }
    JobTopology job = simulation.getTopology();
    List<Long> startOffsets = whole.input().startOffsets();
    boolean isRecreated = !job.input().topicId().equals(whole.input().topicId());
    return new JobUpdate(
        job,
        plan,
        isRecreated ? Collections.nCopies(startOffsets.size(), 0L) : startOffsets,
        results);
  }

  private void handleUpdate(JobTopology job) {
    if (isUpdated) {
      return;
    }
    isUpdated = true;
    simulation.getCheckers().recordUpdateSuccess();
    context.trace().recordEvent("operator", "update succeeded");
    context.coverage().countPath("view added", job.addedGroups().size());
    context
        .coverage()
        .countPath(
            "sink added to an existing view",
            job.plan().sinks().stream().filter(SinkPlan::addedLater).count());
    for (int count = simulation.getCheckers().getScope().isBounded() ? 0 : random.nextInt(10);
        count > 0;
        count--) {
      context
          .scheduler()
          .schedule(
              random.drawLogUniform(100 * MILLISECOND, 3 * SECOND), this::restartAffectedTask);
    }
  }

  /** The run's other faults have chosen their targets before the update. */
  private void restartAffectedTask() {
    JobPlan stored = simulation.getTopology().plan();
    if (stored.countActiveViews() < stored.views().size()
        || stored.listActiveSinks().size() < stored.sinks().size()
        || !simulation.getTopology().ruleSwitches().aggregateSwitches().isEmpty()) {
      // A later update has outdated the file of this one.
      return;
    }
    TaskId task = random.chooseElement(listAffectedTasks());
    if (injectsFaults
        && simulation.getTopology().listTasks().contains(task)
        && simulation.getTasks().findInstance(task) != null) {
      context
          .coverage()
          .countPath(
              "restart while filling a sink",
              simulation.getMonitor().getMetric(task, TaskMetric.FILLING_SINKS) > 0 ? 1 : 0);
      simulation.getFaults().restartTask(task, 0);
    }
  }

  /** Returns the added tasks, and the owners that gain a sink. */
  private List<TaskId> listAffectedTasks() {
    JobTopology job = simulation.getTopology();
    List<SinkPlan> addedSinks =
        plan.sinks().subList(initialPlan.sinks().size(), plan.sinks().size());
    return PlanChange.comparePlans(job, plan).applyTo(job, createUpdate()).listTasks().stream()
        .filter(
            task ->
                switch (task.kind()) {
                  case SOURCE -> task.stage() > 0;
                  case PARTIAL -> task.stage() >= initialPlan.views().size();
                  case AGGREGATE ->
                      task.stage() >= initialPlan.views().size()
                          || addedSinks.stream().anyMatch(sink -> sink.view() == task.stage());
                  case SINK -> task.stage() >= initialPlan.sinks().size();
                })
        .toList();
  }
}
