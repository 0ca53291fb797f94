package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Rescale;
import java.util.function.BooleanSupplier;

/** Begins and follows the rescale of a {@link ScriptedJob}. */
record RescaleScript(ScriptedJob job) {

  /** Returns once the start is stored, or throws its refusal. */
  void beginRescale(int aggregateCount) {
    JobTopology topology = job.simulation.getTopology();
    JobSuccession.<JobTopology>runOperation(
        job,
        (coordinator, callback) ->
            coordinator.getCommands().rescaleJob(topology, aggregateCount, callback));
  }

  /** Returns the job in the newest state that any coordinator has. */
  JobTopology getStoredTopology() {
    return requireNonNull(JobSuccession.getState(job).findJob(job.simulation.getTopology().id()))
        .getTopology();
  }

  Rescale getRescale() {
    return requireNonNull(getStoredTopology().parallelism().rescale());
  }

  boolean isComplete() {
    return getStoredTopology().parallelism().rescale() == null;
  }

  void runWithLoadUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = job.getNanos() + 90 * SECOND;
    while (!condition.getAsBoolean()) {
      assertThat(job.getNanos()).as("time until " + description).isLessThan(deadlineNanos);
      job.runWithLoad(50 * MILLISECOND, 50 * MILLISECOND);
    }
  }

  void runWithLoadUntilComplete() {
    runWithLoadUntil("the rescale is complete", this::isComplete);
  }
}
