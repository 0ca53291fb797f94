package dev.braid.simulation;

import static java.util.Objects.requireNonNull;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.DerivedSubmission;
import dev.braid.core.coordinator.OperationException;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.transfer.JobDescription;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.workload.KeyHistory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One submission of a job that starts from the state of another, with checkers of its own. */
class SuccessorJob {
  final Simulation simulation;
  final DerivedSubmission submission;

  /**
   * Prepares the submission. {@code resumeOffsets} is empty unless the input topic was recreated.
   * With {@code copy}, the caller uploads the bases after {@link #submitJob}.
   */
  SuccessorJob(
      Simulation original,
      boolean acceptsLoss,
      List<Long> resumeOffsets,
      @Nullable JobDescription copy) {
    JobTopology stored =
        copy != null
            ? copy.topology()
            : requireNonNull(getState(original).findJob(original.getTopology().id())).getTopology();
    String name = "successor-" + (getState(original).getHeader().lastJobId() + 1);
    simulation = original.createSuccessor(name);
    simulation.getCheckers().getDroppedStages().addStagesOf(stored.plan());
    SimulatedKafka kafka = simulation.getKafka();
    kafka.forgetResultTopicRecreation();
    submission =
        new DerivedSubmission(
            name,
            stored,
            stored.plan(),
            new InputTopic(
                kafka.getInputTopicId(stored),
                kafka.getInputLogs().stream().map(InputLog::getStartOffset).toList()),
            simulation.createSubmission(stored.plan()).results(),
            acceptsLoss,
            resumeOffsets,
            copy == null ? null : copy.findings(),
            /* file= */ null);
  }

  static void cancelJob(Simulation job, CancelMode mode) {
    String name = job.getTopology().name();
    SuccessorJob.<Boolean>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().cancelJob(name, mode, callback));
  }

  /** Runs until {@code operation} has a result, and throws its {@link OperationException}. */
  static <T> void runOperation(Simulation job, BiConsumer<Coordinator, Callback<T>> operation) {
    List<Object> outcomes = new ArrayList<>();
    findCoordinator(job)
        .callCoordinator(
            coordinator ->
                operation.accept(coordinator, Callback.of(outcomes::add, outcomes::add)));
    job.runUntil("the operation has a result", () -> !outcomes.isEmpty());
    if (outcomes.get(0) instanceof OperationException refusal) {
      throw refusal;
    }
  }

  void submitJob() {
    SuccessorJob.<JobTopology>runOperation(
        simulation,
        (coordinator, callback) ->
            coordinator.getCommands().submitDerivedJob(submission, callback));
    // The new topics lack the windows that had expired before.
    IntStream.range(0, submission.results().size())
        .forEach(simulation.getCheckers()::recordLateSink);
    simulation.getCheckers().recordUpdateSuccess();
    simulation.startObserving();
  }

  JobOrigin runUntilPlanned() {
    simulation.runUntil(
        "the start is planned",
        () ->
            getState(simulation).findJob(submission.name()) != null
                && getOrigin().state() != JobOrigin.State.COPYING);
    if (getOrigin().state() == JobOrigin.State.STARTED) {
      getOrigin().losses().forEach(this::permitLoss);
      simulation.runUntil(
          "a worker knows of the start", () -> !simulation.getTopology().awaitsStart());
    }
    return getOrigin();
  }

  private JobOrigin getOrigin() {
    return requireNonNull(getStoredJob().origin());
  }

  private JobTopology getStoredJob() {
    return requireNonNull(getState(simulation).findJob(submission.name())).getTopology();
  }

  /** The fault that has truncated records has already marked their events as lost. */
  private void permitLoss(StartLoss loss) {
    JobTopology job = getStoredJob();
    KeyRouter router = new KeyRouter(job);
    int partition = loss.source().index();
    PartitionGaps gaps = new PartitionGaps(job.selectGroup(loss.source().stage()), partition);
    simulation.getCheckers().getExactlyOnce().permitLostRejections(partition);
    for (KeyHistory key : simulation.getProducer().getKeys()) {
      TaskId owner = router.getOwner(key.getView(), key.encodeKey());
      boolean isAffected =
          loss.tasks().isEmpty()
              || loss.tasks().contains(owner)
              || !Collections.disjoint(loss.tasks(), router.listCandidates(owner));
      if (isAffected && job.findGroup(key.getView()) == loss.source().stage()) {
        simulation.getCheckers().getExpiry().permitLostCount(key.getView());
        key.markLostEvents(
            event -> {
              long offset = gaps.findJobOffset(event.getOffset());
              return event.getPartition() == partition
                  && offset >= loss.fromOffset()
                  && offset < loss.toOffset();
            });
      }
    }
  }

  static ClusterState getState(Simulation job) {
    return job.getCluster().listCoordinators().stream()
        .map(CoordinatorProcess::getClusterState)
        .max(Comparator.comparingLong(ClusterState::getVersion))
        .orElseThrow();
  }

  static CoordinatorProcess findCoordinator(Simulation job) {
    return job.getCluster().listCoordinators().stream()
        .filter(CoordinatorProcess::isReady)
        .findFirst()
        .orElseThrow();
  }
}
