package dev.braid.simulation;

import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.RandomWorkload;
import java.util.List;

/**
 * An operator who replaces a job that has stopped for good by one that starts from its state. That
 * job must have every event once, except those that its start names as lost.
 */
final class SuccessionOperator {
  /** A seed has up to three kinds of damage, and each can stop one job. */
  private static final int MAX_SUCCESSOR_COUNT = 3;

  private SuccessionOperator() {}

  /** Call it once all faults have ended. The successors also get records of {@code workload}. */
  static void runUntilSuccessorConverges(Simulation original, RandomWorkload workload) {
    SimulationContext context = original.getContext();
    Simulation job = original;
    for (int count = 0; count < MAX_SUCCESSOR_COUNT; count++) {
      job = startSuccessor(job);
      if (original.getCheckers().getTaskFailure().expectsRepairs()) {
        // The original may have stopped before it reached all the damage.
        job.getCheckers().getTaskFailure().expectRepairs();
        new RepairOperator(job, context.random().split(), true).startRepairing();
      }
      workload.produceRecords(20);
      workload.stopProducing();
      if (job.runUntilConverged()) {
        context.coverage().countPath("run converged as a successor");
        return;
      }
    }
    throw new Violation(
        SuccessionOperator.class, MAX_SUCCESSOR_COUNT + " successors have stopped too");
  }

  private static Simulation startSuccessor(Simulation original) {
    SuccessorJob.cancelJob(original, CancelMode.FORCE);
    JobTopology job = original.getTopology();
    SimulatedKafka kafka = original.getKafka();
    List<Long> resumeOffsets =
        kafka.getInputTopicId(job).equals(job.input().topicId())
            ? List.of()
            : kafka.getInputLogs().stream().map(InputLog::getStartOffset).toList();
    SuccessorJob successor = new SuccessorJob(original, true, resumeOffsets, null);
    successor.simulation.getCheckers().getScope().removeBound();
    successor
        .simulation
        .getCheckers()
        .getExactlyOnce()
        .inheritLostRejections(original.getCheckers().getExactlyOnce());
    if (!resumeOffsets.isEmpty()) {
      // The successor inherits no schemas.
      original.getCluster().getRegistry().forgetStoredIds();
    }
    successor.submitJob();
    JobOrigin origin = successor.runUntilPlanned();
    original
        .getContext()
        .trace()
        .recordEvent("operator", successor.submission.name() + " lacks " + origin.losses());
    return successor.simulation;
  }
}
