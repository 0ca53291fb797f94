package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.placement.JobState;
import dev.braid.simulation.JobFiles;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.Trace;
import java.util.function.Consumer;

/** An operator who cancels the job, keeps its state, and submits it again until it runs. */
final class JobResumption {
  /**
   * A cancellation whose outcome is unknown may take effect late, so the operator keeps looking.
   */
  private static final long SUBMIT_INTERVAL_NANOS = 700 * MILLISECOND;

  private final Simulation simulation;
  private final SeededRandom random;
  private boolean isSubmitting;

  JobResumption(Simulation simulation, SeededRandom random) {
    this.simulation = simulation;
    this.random = random;
  }

  void cancelJob() {
    simulation.getFaults().recordFault("cancel the job", 0);
    String name = simulation.getTopology().name();
    callAnyCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .cancelJob(
                    name,
                    CancelMode.CHECKPOINT,
                    recordOutcome(
                        "cancel",
                        hasFinalCheckpoint -> {
                          JobState job = coordinator.getClusterState().findJob(name);
                          if (hasFinalCheckpoint && job != null) {
                            simulation.getMonitor().deletePublishedInput(job);
                          }
                        })));
    if (!isSubmitting) {
      isSubmitting = true;
      scheduleSubmission();
    }
  }

  void stopSubmitting() {
    isSubmitting = false;
  }

  private void scheduleSubmission() {
    simulation.getContext().scheduler().schedule(SUBMIT_INTERVAL_NANOS, this::submitJob);
  }

  private void submitJob() {
    if (!isSubmitting) {
      return;
    }

    callAnyCoordinator(
        coordinator -> {
          JobState job = coordinator.getClusterState().findJob(simulation.getTopology().name());
          if (job != null && !job.isReadingInput()) {
            coordinator
                .getCommands()
                .submitJob(
                    simulation.createSubmission(
                        JobFiles.removeDroppedStages(
                            job.getTopology().plan(), job.getTopology().plan())),
                    recordOutcome("resume", topology -> {}));
          }
        });
    scheduleSubmission();
  }

  private void callAnyCoordinator(Consumer<Coordinator> operation) {
    random.chooseElement(simulation.getCluster().listCoordinators()).callCoordinator(operation);
  }

  private <T> Callback<T> recordOutcome(String operation, Consumer<T> onSuccess) {
    Trace trace = simulation.getContext().trace();
    return Callback.of(
        result -> {
          trace.recordEvent("operator", operation + " succeeded");
          onSuccess.accept(result);
        },
        failure -> trace.recordEvent("operator", operation + " failed: " + failure.getMessage()));
  }
}
