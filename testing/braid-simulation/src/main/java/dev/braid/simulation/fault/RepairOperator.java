package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.repair.RepairPlan;
import dev.braid.core.repair.RepairPlanner;
import dev.braid.core.repair.RepairRefusedException;
import dev.braid.core.repair.ResumeOffsets;
import dev.braid.core.repair.TopicSnapshot;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.checker.ExpiryChecker;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.KeyHistory;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** An operator who runs {@code braid repair}, and tells the checkers what its gaps lose. */
public record RepairOperator(Simulation simulation, SeededRandom random, boolean acceptsLoss) {
  private static final long INTERVAL_NANOS = 700 * MILLISECOND;

  /** Repairs the job through any coordinator, now and whenever a task has failed. */
  public void startRepairing() {
    repairOnce();
    simulation.getContext().scheduler().schedule(INTERVAL_NANOS, this::startRepairing);
  }

  /** Repairs the tasks that have failed by now. */
  public void repairOnce() {
    random
        .chooseElement(simulation.getCluster().listCoordinators())
        .callCoordinator(this::repairJob);
  }

  private void repairJob(Coordinator coordinator) {
    String name = simulation.getTopology().name();
    JobStatus status = coordinator.getQueries().findJob(name);
    List<TaskReport> failures = coordinator.getQueries().listFailures(name);
    if (status == null || failures.isEmpty()) {
      simulation.getCheckers().getTaskFailure().resetRefusalCount();
      return;
    }
    JobTopology job = status.topology();
    TopicSnapshot topics = simulation.getKafka().captureTopics(job, failures);
    ResumeOffsets resumeOffsets =
        topics.inputTopicId().equals(job.input().topicId())
            ? ResumeOffsets.UNSTATED
            : ResumeOffsets.EARLIEST;
    RepairPlan plan;
    try {
      plan = RepairPlanner.planRepair(job, failures, topics, resumeOffsets, 0);
    } catch (RepairRefusedException refusal) {
      if (!acceptsLoss) {
        throw new Violation(
            RepairOperator.class, "Kafka has every record, but " + refusal.getMessage());
      }
      recordEvent("repair refused: " + refusal.getMessage());
      simulation.getContext().coverage().countPath("repair refused");
      simulation.getCheckers().getTaskFailure().recordRefusal();
      return;
    } catch (IllegalArgumentException refusal) {
      recordEvent("repair refused: " + refusal.getMessage());
      return;
    }
    simulation.getCheckers().getTaskFailure().resetRefusalCount();
    plan.listNewGaps().forEach(gap -> acceptGap(plan.repairedJob(), gap));
    coordinator
        .getCommands()
        .repairJob(
            plan,
            Callback.of(
                repaired -> countRepairs(plan),
                failure -> recordEvent("repair failed: " + failure.getMessage())));
  }

  private void countRepairs(RepairPlan plan) {
    for (TaskReport failure : plan.failures()) {
      String path =
          "%s of %s after %s"
              .formatted(
                  plan.getAction(failure.task()),
                  failure.task().kind(),
                  failure.diagnosis().kind());
      recordEvent(path);
      simulation.getContext().coverage().countPath(path);
    }
  }

  private void acceptGap(JobTopology job, AcceptedGap gap) {
    ResultLoss resultLoss = gap.resultLoss();
    if (resultLoss != null) {
      acceptResultLoss(job, resultLoss);
      return;
    }
    KeyRouter router = new KeyRouter(job);
    ExpiryChecker expiry = simulation.getCheckers().getExpiry();
    if (!acceptsLoss) {
      throw new Violation(
          RepairOperator.class, "Kafka has every record, but the repair needs " + gap);
    }
    recordEvent("accepts " + gap);
    int partition = gap.source().index();
    PartitionGaps gaps = new PartitionGaps(job.selectGroup(gap.source().stage()), partition);
    simulation.getCheckers().getExactlyOnce().permitLostRejections(partition);
    for (KeyHistory key : simulation.getProducer().getKeys()) {
      TaskId owner = router.getOwner(key.getView(), key.encodeKey());
      if (gap.tasks().isEmpty()
          || gap.tasks().contains(owner)
          || !Collections.disjoint(gap.tasks(), router.listCandidates(owner))) {
        expiry.permitLostCount(key.getView());

        key.markLostEvents(
            event -> {
              long offset = gaps.findJobOffset(event.getOffset());
              return event.getPartition() == partition
                  && offset
                      >= Math.max(
                          gap.fromOffset(), Objects.requireNonNullElse(gap.headOffset(), 0L))
                  && offset < gap.toOffset();
            });
      }
    }
  }

  private void acceptResultLoss(JobTopology job, ResultLoss loss) {
    recordEvent("accepts " + loss);
    simulation.getContext().coverage().countPath("loss of expired rows accepted");
    int view = job.plan().sinks().get(loss.sink()).view();
    simulation
        .getCheckers()
        .getExactlyOnce()
        .permitResultLoss(loss, job.plan().views().get(view).findExpiringWindow().orElseThrow());
  }

  private void recordEvent(String description) {
    simulation.getContext().trace().recordEvent("operator", description);
  }
}
