package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.host.TaskState;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.RemoteService.ServiceFault;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** All coordinators are replaced without their data directories, while the old ones still run. */
class TakeoverScheduleTest {
  private final ScriptedJob job = new ScriptedJob(options -> {});
  private final SimulatedCluster cluster = job.simulation.getCluster();
  private final List<CoordinatorProcess> oldCoordinators = cluster.listCoordinators();
  private final WorkerProcess oldWorker = job.getLoop(job.owner).getWorker();

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void successorWaitsUntilTheOperatorFencesTheOldCoordinators(boolean rebootsReplacements) {
    replacePartitionedCoordinators();
    job.runWithLoad(10 * SECOND, SECOND);
    if (rebootsReplacements) {
      for (String machine : cluster.listCoordinatorMachines()) {
        job.faults.crashNode(machine, true);
        cluster.replaceCoordinator(machine, /* keepsDirectoryId= */ true);
      }
    }

    job.runWithLoad(40 * SECOND, SECOND);

    assertThat(cluster.listCoordinators().get(0).getClusterState().getCoordinators())
        .noneMatch(record -> record.isAdmitted());
    oldCoordinators.forEach(old -> old.getProcess().crash());
    cluster
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .fenceReplacedCoordinators(Callback.of(ids -> {}, failure -> {})));
    job.runWithLoad(9 * SECOND, SECOND);
    assertOwnerHasRecovered();
  }

  @Test
  void stopRecordAdmitsTheReplacementsAndEndsTheOldLeases() {
    assertThat(runShutdown()).isEqualTo(StopOutcome.COMPLETE);
    replacePartitionedCoordinators();

    job.runWithLoad(40 * SECOND, SECOND);

    assertOwnerHasRecovered();
  }

  @Test
  void outcomeThatOnlyItsWriterKnowsIsNotConfirmed() {
    CoordinatorProcess writer = oldCoordinators.get(0);
    writer.callCoordinator(coordinator -> coordinator.prepareShutdown());
    job.simulation.runUntil(
        "all know the request",
        () ->
            oldCoordinators.stream()
                .noneMatch(process -> process.getClusterState().listStopRecords().isEmpty()));
    for (CoordinatorProcess peer : oldCoordinators.subList(1, 3)) {
      job.holdControlMessages(ControlMessage.StoredChange.class, peer.getProcess().getMachine());
      job.faults.disturbStore(
          "cut off a peer",
          ServiceFault.ofOutage(request -> request.sender() == peer.getThread()),
          60 * SECOND);
    }

    assertThat(runShutdown()).isEqualTo(StopOutcome.COMPLETE);

    assertThat(writer.getClusterState().listStopRecords())
        .singleElement()
        .matches(stop -> !stop.isConfirmed());
  }

  private StopOutcome runShutdown() {
    AtomicReference<StopOutcome> outcome = new AtomicReference<>(StopOutcome.PENDING);
    for (int poll = 0; poll < 200 && outcome.get() == StopOutcome.PENDING; poll++) {
      oldCoordinators
          .get(0)
          .callCoordinator(coordinator -> outcome.set(coordinator.prepareShutdown()));
      job.simulation.runFor(100 * MILLISECOND);
    }
    return outcome.get();
  }

  /** The partition lasts 60 s. */
  private void replacePartitionedCoordinators() {
    job.cutOffOldSide(
        Stream.concat(
                oldCoordinators.stream().map(CoordinatorProcess::getProcess),
                Stream.of(oldWorker.getProcess()))
            .toList());
    cluster.listCoordinatorMachines().forEach(cluster::replaceCoordinator);
  }

  private void assertOwnerHasRecovered() {
    assertThat(oldWorker.isReady()).isFalse();
    assertThat(job.getEpoch(job.owner)).isGreaterThan(1);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    job.assertConverges();
  }
}
