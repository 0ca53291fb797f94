package dev.braid.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.StartLoss;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.transfer.JobDescription;
import dev.braid.simulation.cluster.CoordinatorProcess;
import java.util.List;
import java.util.function.BiConsumer;

/** One submission of a job that starts from the state of a {@link ScriptedJob}. */
final class JobSuccession extends SuccessorJob {

  final ScriptedJob successor;

  /**
   * Prepares the submission. {@code resumeOffsets} is empty unless the input topic was recreated.
   */
  JobSuccession(ScriptedJob original, boolean acceptsLoss, List<Long> resumeOffsets) {
    this(original, acceptsLoss, resumeOffsets, null);
  }

  /** With {@code copy}, the caller uploads the bases after {@link #submitJob}. */
  JobSuccession(
      ScriptedJob original, boolean acceptsLoss, List<Long> resumeOffsets, JobDescription copy) {
    super(original.simulation, acceptsLoss, resumeOffsets, copy);
    successor = new ScriptedJob(original, simulation);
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

  static List<StartLoss> listLosses(ScriptedJob job) {
    return requireNonNull(job.simulation.getTopology().origin()).losses();
  }

  static void cancelJob(ScriptedJob job, CancelMode mode) {
    cancelJob(job.simulation, mode);
  }

  static <T> void runOperation(ScriptedJob job, BiConsumer<Coordinator, Callback<T>> operation) {
    runOperation(job.simulation, operation);
  }

  static ClusterState getState(ScriptedJob job) {
    return getState(job.simulation);
  }

  static CoordinatorProcess findCoordinator(ScriptedJob job) {
    return findCoordinator(job.simulation);
  }
}
