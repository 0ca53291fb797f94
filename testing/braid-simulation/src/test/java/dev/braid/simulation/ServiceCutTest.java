package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.RemoteService;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tasks leave a worker that is cut off from a service, and stay where they are in its outage. */
class ServiceCutTest {
  private static final TaskId SOURCE = ScriptedJob.SOURCE;
  private static final RemoteService.ServiceFault OUTAGE =
      RemoteService.ServiceFault.ofOutage(request -> true);

  private final ScriptedJob job =
      new ScriptedJob(
          options ->
              options.coordinator = CoordinatorSettings.DEFAULT.withRebalanceDelayMillis(5000));

  @BeforeEach
  void runUntilEveryWorkerHasProbed() {
    job.runWithLoad(45 * SECOND, SECOND);
  }

  @Test
  void tasksLeaveAWorkerWithoutKafkaUntilItIsBack() {
    String machine = job.getMachine(SOURCE);
    job.startCheckingIsolation();

    job.faults.cutOffFromKafka(machine, 60 * SECOND);
    job.runWithLoad(6 * SECOND);

    assertThat(job.getMachine(SOURCE)).isNotEqualTo(machine);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.RUNNING);

    job.runWithLoad(50 * SECOND, SECOND);

    assertThat(listTasks().map(job::getMachine)).doesNotContain(machine);
    assertThat(listTasks().map(job::getEpoch)).allMatch(epoch -> epoch <= 2);
    job.assertConverges();
  }

  @Test
  void workerWhoseTasksNeedNoKafkaKeepsThem() {
    job.faults.cutOffFromKafka(job.getMachine(job.owner), 30 * SECOND);
    job.runWithLoad(30 * SECOND, SECOND);

    assertNoTaskHasRestarted();
  }

  @Test
  void tasksLeaveAWorkerWithoutTheStore() {
    String machine = job.getMachine(job.owner);

    job.faults.cutOffFromStore(machine, 120 * SECOND);
    job.runWithLoad(45 * SECOND, SECOND);

    assertThat(job.getMachine(job.owner)).isNotEqualTo(machine);
    job.assertConverges();
  }

  @Test
  void outagesOfKafkaMoveNoTask() {
    for (long durationMillis = 1500; durationMillis < 12_000; durationMillis += 700) {
      job.faults.injectKafkaFault("", "Kafka is down", OUTAGE, durationMillis * MILLISECOND);
      job.runWithLoad(15 * SECOND, SECOND);
    }

    assertNoTaskHasRestarted();
  }

  @Test
  void storeThatOnlyCoordinatorsReachMovesNoTask() {
    for (String machine : job.simulation.getCluster().listWorkerMachines()) {
      job.faults.cutOffFromStore(machine, 120 * SECOND);
    }
    job.runWithLoad(170 * SECOND, SECOND);

    assertNoTaskHasRestarted();
  }

  private void assertNoTaskHasRestarted() {
    assertThat(listTasks().map(job::getEpoch)).containsOnly(1);
    job.assertConverges();
  }

  private Stream<TaskId> listTasks() {
    return job.simulation.getTopology().listTasks().stream();
  }
}
