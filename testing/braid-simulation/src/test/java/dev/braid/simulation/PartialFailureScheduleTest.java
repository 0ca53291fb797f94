package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.checker.DelayBounds;
import dev.braid.simulation.fault.Cut;
import dev.braid.simulation.fault.PartialFaults;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Long faults during which workers reach the coordinators, under the {@link FailoverMonitor}. */
class PartialFailureScheduleTest {
  private static final long FAULT_NANOS = 30 * SECOND;

  private final ScriptedJob job = new ScriptedJob();
  private final PartialFaults faults = new PartialFaults(job.simulation);
  private final String ownerMachine = job.getMachine(job.owner);
  private final List<String> pathMachines =
      Stream.of(ScriptedJob.SOURCE, job.owner, job.sink).map(job::getMachine).distinct().toList();

  @BeforeEach
  void startChecking() {
    job.runWithLoad(5 * SECOND);
    FailoverMonitor.startChecking(job.simulation);
  }

  @ParameterizedTest
  @EnumSource
  void keysAreFreshDuringACutBetweenWorkers(Cut.Direction direction) {
    faults.cutFromWorkers(Cut.of(pathMachines, FAULT_NANOS).withDirection(direction));
    assertTasksLeave(pathMachines, 5 * SECOND);
  }

  @ParameterizedTest
  @EnumSource
  void keysAreFreshDuringACutFromKafka(Cut.Direction direction) {
    List<String> machines = List.of(job.getMachine(ScriptedJob.SOURCE), job.getMachine(job.sink));
    faults.cutFromKafka(Cut.of(machines, FAULT_NANOS).withDirection(direction));
    assertTasksLeave(machines, 5 * SECOND);
  }

  @Test
  void sourceLeavesAWorkerThatMissesOnlyItsPartitionsBroker() {
    String machine = job.getMachine(ScriptedJob.SOURCE);
    String taskName = job.simulation.getTopology().getTaskName(ScriptedJob.SOURCE);
    job.simulation.getCluster().listWorkers().forEach(worker -> worker.addBroker(taskName));

    faults.cutFromBroker(Cut.of(List.of(machine), FAULT_NANOS), taskName);

    assertTasksLeave(List.of(machine), 5 * SECOND);
  }

  @Test
  void sourceLeavesTheOnlyClientOfItsPartitionsBroker() {
    String machine = job.getMachine(ScriptedJob.SOURCE);
    String taskName = job.simulation.getTopology().getTaskName(ScriptedJob.SOURCE);

    faults.cutFromBroker(Cut.of(List.of(machine), FAULT_NANOS), taskName);

    expectFailure(
        "No task moves if too many workers are impaired",
        "the source keeps its worker",
        () -> {
          job.runWithLoad(5 * SECOND);
          assertThat(job.getMachine(ScriptedJob.SOURCE))
              .withFailMessage("the source keeps its worker")
              .isNotEqualTo(machine);
        });
  }

  @Test
  void tasksDoNotReturnDuringAFlappingCut() {
    faults.cutFromWorkers(Cut.of(pathMachines, FAULT_NANOS).withFlapping(3 * SECOND, 2 * SECOND));
    assertTasksLeave(pathMachines, 5 * SECOND);
  }

  @Test
  void lossyWorkerIsRelieved() {
    faults.degradeInterface(ownerMachine, 200 * MILLISECOND, 0.02, FAULT_NANOS);
    assertTasksLeave(List.of(ownerMachine), DelayBounds.RELIEF_NANOS);
  }

  @Test
  void starvedWorkerIsRelieved() {
    faults.starveWorker(ownerMachine, 50 * MILLISECOND, FAULT_NANOS);
    assertTasksLeave(List.of(ownerMachine), DelayBounds.RELIEF_NANOS);
  }

  /** Each transaction takes seconds, but the worker stays below the threshold for a relief. */
  @Test
  void rowsOfAMildlyStarvedSinkAreOnTime() {
    faults.starveWorker(job.getMachine(job.sink), 30 * MILLISECOND, FAULT_NANOS);

    expectFailure(
        "A lossy or starved worker keeps its tasks for several seconds",
        "FreshnessChecker: result of key",
        () -> job.runWithLoad(FAULT_NANOS));
  }

  @Test
  void starvedClusterMovesNoTask() {
    faults.starveCluster(5 * MILLISECOND, FAULT_NANOS);
    job.runWithLoad(FAULT_NANOS + 10 * SECOND);

    assertThat(listTasks().map(job::getEpoch)).containsOnly(1);
    job.assertConverges();
  }

  private void assertTasksLeave(List<String> machines, long timeoutNanos) {
    job.runWithLoad(timeoutNanos);
    assertThat(listTasks().map(job::getMachine)).doesNotContainAnyElementsOf(machines);

    job.runWithLoad(FAULT_NANOS);
    assertThat(listTasks().map(job::getEpoch)).allMatch(epoch -> epoch <= 2);
    job.assertConverges();
  }

  private Stream<TaskId> listTasks() {
    return job.simulation.getTopology().listTasks().stream();
  }
}
