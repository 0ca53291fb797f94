package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.fault.RepairOperator;
import java.util.ArrayList;
import java.util.List;

/** The ends of a schedule that loses input or state, with an operator who accepts every loss. */
final class RepairOutcomes {
  private RepairOutcomes() {}

  /** Asserts that the job runs again, and has every event that no skip names. */
  static void assertRepaired(ScriptedJob job) {
    assertThat(tryRepair(job)).as("the job was repaired").isTrue();
  }

  /**
   * Asserts that {@code task} stays stopped with {@code cause}, because every repair is refused.
   */
  static void assertRefused(ScriptedJob job, TaskId task, Diagnosis.Kind cause) {
    assertThat(tryRepair(job)).as("the job was repaired").isFalse();
    assertThat(job.simulation.getCheckers().getTaskFailure().getRefusalCount()).isPositive();
    assertThat(job.getState(task)).isEqualTo(TaskState.FAILED);
    assertThat(getDiagnosis(job, task).kind()).isEqualTo(cause);
  }

  /** Returns the diagnosis that a coordinator lists for the failed {@code task}. */
  static Diagnosis getDiagnosis(ScriptedJob job, TaskId task) {
    List<TaskReport> failures = new ArrayList<>();
    String name = job.simulation.getTopology().name();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator -> failures.addAll(coordinator.getQueries().listFailures(name)));
    job.simulation.runUntil("the failures are listed", () -> !failures.isEmpty());
    return failures.stream()
        .filter(failure -> failure.task().equals(task))
        .findFirst()
        .orElseThrow()
        .diagnosis();
  }

  /**
   * Asserts that a job which starts from the state of {@code job} names losses with exactly these
   * causes, and has every other event once, also after new events and a crash of all nodes.
   */
  static void assertNewJobIsExact(ScriptedJob job, Diagnosis.Kind... lossCauses) {
    ScriptedJob next =
        lossCauses.length == 0 ? JobSuccession.startExactly(job) : JobSuccession.startWithLoss(job);
    assertThat(JobSuccession.listLosses(next))
        .extracting(StartLoss::cause)
        .containsOnly(lossCauses);
    next.assertConverges();
    next.produceKeyEvents(4 * ScriptedJob.BLOCK_SIZE);
    next.simulation.runFor(SECOND / 3);
    next.faults.crashCluster();
    next.assertConverges();
  }

  /** Returns {@code job} once it is repaired, or its successor if the repair is refused. */
  static ScriptedJob repairOrStartNewJob(ScriptedJob job) {
    return tryRepair(job) ? job : JobSuccession.startWithLoss(job);
  }

  /** Runs until the sink has found a loss that no task remembers. All reads are checked. */
  static void runUntilSinkFindsLoss(ScriptedJob job) {
    job.simulation.runUntil("the sink fails", () -> job.getState(job.sink) == TaskState.FAILED);
    job.simulation.runFor(SECOND);
  }

  private static boolean tryRepair(ScriptedJob job) {
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.simulation.runFor(15 * SECOND);
    job.faults.healCluster();
    return job.simulation.runUntilConverged();
  }
}
