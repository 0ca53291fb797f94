package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.worker.ExitProgress;
import dev.braid.simulation.cluster.WorkerProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All workers are told to exit before an owner has restarted for its added sink. */
class AddedSinkShutdownTest {
  private final ScriptedJob job = new ScriptedJob(options -> options.startsWithoutSink = true);

  @Test
  void shutdownDeliversRowsToAnAddedSink() {
    job.runWithLoad(SECOND);
    for (String machine : job.simulation.getCluster().listCoordinatorMachines()) {
      var reports = job.holdControlMessages(ControlMessage.TaskReports.class, machine);
      job.simulation.getContext().scheduler().schedule(SECOND, reports::releaseItems);
    }
    job.simulation.runUntil("the sink is added", job.addSink());

    List<ExitProgress> results = new ArrayList<>();
    long deadlineNanos = job.getNanos() + 30 * SECOND;
    while (results.stream().noneMatch(ExitProgress::isFinished) && job.getNanos() < deadlineNanos) {
      results.clear();
      for (WorkerProcess worker : job.simulation.getCluster().listWorkers()) {
        worker.callAgent(agent -> results.add(agent.prepareExit()));
      }
      job.simulation.runFor(100 * MILLISECOND);
      results.removeIf(progress -> progress.outcome() == null);
    }

    assertThat(results)
        .filteredOn(ExitProgress::isFinished)
        .extracting(ExitProgress::outcome)
        .containsOnly(StopOutcome.COMPLETE);
  }
}
