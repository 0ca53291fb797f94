package dev.braid.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.DerivedSubmission;
import dev.braid.core.coordinator.OperationException;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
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

/** One submission of a job that starts from the state of a {@link ScriptedJob}. */
final class JobSuccession {

  final ScriptedJob successor;
  final DerivedSubmission submission;
  private final Simulation simulation;

  /**
   * Prepares the submission. {@code resumeOffsets} is empty unless the input topic was recreated.
   */
  JobSuccession(ScriptedJob original, boolean acceptsLoss, List<Long> resumeOffsets) {
    this(original, acceptsLoss, resumeOffsets, null);
  }

  /** With {@code copy}, the caller uploads the bases after {@link #submitJob}. */
  JobSuccession(
      ScriptedJob original, boolean acceptsLoss, List<Long> resumeOffsets, JobDescription copy) {
    JobTopology stored =
        copy != null
            ? copy.topology()
            : requireNonNull(getState(original).findJob(original.simulation.getTopology().id()))
                .getTopology();
    String name = "successor-" + (getState(original).getHeader().lastJobId() + 1);
    simulation = original.simulation.createSuccessor(name);
    successor = new ScriptedJob(original, simulation);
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

  /** Cancels {@code original}, and returns its successor, which must start without any loss. */
  static ScriptedJob startExactly(ScriptedJob original) {
    cancelJob(original, CancelMode.FORCE);
    JobSuccession succession = new JobSuccession(original, false, List.of());
    succession.submitJob();
    assertThat(succession.runUntilPlanned().losses()).isEmpty();
    return succession.successor;
  }

  /** Cancels {@code original}, and returns its successor, whose losses are accepted in advance. */
  static ScriptedJob startAcceptingAnyLoss(ScriptedJob original) {
    cancelJob(original, CancelMode.FORCE);
    JobSuccession succession = new JobSuccession(original, true, List.of());
    succession.submitJob();
    succession.runUntilPlanned();
    return succession.successor;
  }

  static ScriptedJob startWithLoss(ScriptedJob original) {
    return startWithLoss(original, List.of());
  }

  /**
   * Cancels {@code original}, and returns its successor, which must be refused until its losses are
   * accepted. The checkers then permit the absence of the events that those name.
   */
  static ScriptedJob startWithLoss(ScriptedJob original, List<Long> resumeOffsets) {
    cancelJob(original, CancelMode.FORCE);
    JobSuccession refused = new JobSuccession(original, false, resumeOffsets);
    refused.submitJob();
    JobOrigin refusal = refused.runUntilPlanned();
    assertThat(refusal.state()).isEqualTo(JobOrigin.State.REFUSED);
    cancelJob(refused.successor, CancelMode.DELETE_STATE);

    JobSuccession accepted = new JobSuccession(original, true, resumeOffsets);
    accepted.submitJob();
    assertThat(accepted.runUntilPlanned().losses()).isNotEmpty().isEqualTo(refusal.losses());
    return accepted.successor;
  }

  static void cancelJob(ScriptedJob job, CancelMode mode) {
    String name = job.simulation.getTopology().name();
    JobSuccession.<Boolean>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().cancelJob(name, mode, callback));
  }

  static List<StartLoss> listLosses(ScriptedJob job) {
    return requireNonNull(job.simulation.getTopology().origin()).losses();
  }

  /** Runs until {@code operation} has a result, and throws its {@link OperationException}. */
  static <T> void runOperation(ScriptedJob job, BiConsumer<Coordinator, Callback<T>> operation) {
    List<Object> outcomes = new ArrayList<>();
    findCoordinator(job)
        .callCoordinator(
            coordinator ->
                operation.accept(coordinator, Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runUntil("the operation has a result", () -> !outcomes.isEmpty());
    if (outcomes.get(0) instanceof OperationException refusal) {
      throw refusal;
    }
  }

  void submitJob() {
    JobSuccession.<JobTopology>runOperation(
        successor,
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
            getState(successor).findJob(submission.name()) != null
                && getOrigin().state() != JobOrigin.State.COPYING);
    if (getOrigin().state() == JobOrigin.State.STARTED) {
      getOrigin().losses().forEach(this::permitLoss);
      simulation.runUntil(
          "a worker knows of the start", () -> !simulation.getTopology().awaitsStart());
    }
    return getOrigin();
  }

  private JobOrigin getOrigin() {
    return requireNonNull(
        requireNonNull(getState(successor).findJob(submission.name())).getTopology().origin());
  }

  /** The fault that has truncated records has already marked their events as lost. */
  private void permitLoss(StartLoss loss) {
    JobTopology job = simulation.getTopology();
    KeyRouter router = new KeyRouter(job);
    int partition = loss.source().index();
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
            event ->
                event.getPartition() == partition
                    && event.getOffset() >= JobOffsets.toKafkaOffset(loss.fromOffset())
                    && event.getOffset() < JobOffsets.toKafkaOffset(loss.toOffset()));
      }
    }
  }

  static ClusterState getState(ScriptedJob job) {
    return job.simulation.getCluster().listCoordinators().stream()
        .map(CoordinatorProcess::getClusterState)
        .max(Comparator.comparingLong(ClusterState::getVersion))
        .orElseThrow();
  }

  static CoordinatorProcess findCoordinator(ScriptedJob job) {
    return job.simulation.getCluster().listCoordinators().stream()
        .filter(CoordinatorProcess::isReady)
        .findFirst()
        .orElseThrow();
  }
}
