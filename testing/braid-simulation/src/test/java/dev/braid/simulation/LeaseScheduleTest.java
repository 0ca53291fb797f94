package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races between leases, epochs and coordinators (R5, R6, R11, R12). */
class LeaseScheduleTest {
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  @Test
  void thirdEpochWaitsForTheLeaseOfTheFirstWhenTheSecondRestartsWhileWaiting() {
    ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);
    WorkerProcess firstWorker = job.getLoop(job.owner).getWorker();
    job.runWithLoad(SECOND);
    job.revokeSilently(firstWorker.getMachine(), 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    job.restartTasks(job.owner);
    job.runWithLoad(SECOND);
    assertThat(firstWorker.isReady()).isTrue();
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RESTORING);
    job.runUntilRunning(job.owner);
    assertThat(firstWorker.isReady()).isFalse();
    job.assertConverges();
  }

  @Test
  void delayedOldPlacementDoesNotRestartAStoppedEpoch() {
    ScriptedJob job = new ScriptedJob();
    String machine = job.getMachine(job.owner);
    var oldPlacements = job.holdControlMessages(ControlMessage.StateUpdate.class, machine);
    job.faults.restartTask(job.owner, 0);
    job.runUntilHeld(oldPlacements);
    oldPlacements.stopMatching();
    job.runUntilEpoch(job.owner, 2);
    for (int restart = 0; restart < 2; restart++) {
      job.runWithLoad(SECOND);
      job.restartTasks(job.owner);
    }
    job.runWithLoad(SECOND);

    oldPlacements.releaseItems();
    job.runWithLoad(SECOND);
    job.assertConverges();
    assertThat(job.getEpoch(job.owner)).isEqualTo(4);
  }

  @Test
  void waitingSuccessorWritesNothingAndReloadsWhatItsPredecessorWroteMeanwhile() {
    ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);
    job.runWithLoad(2 * SECOND);
    var lastPut = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceKeyEvents(1);
    job.runUntilHeld(lastPut);
    job.revokeSilently(job.getMachine(job.owner), 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    job.runWithLoad(SECOND);
    lastPut.releaseItems();
    job.runWithLoad(SECOND);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RESTORING);
    long loadCount = job.countPath("store opened");
    job.runUntilRunning(job.owner);
    assertThat(job.countPath("store opened")).isGreaterThan(loadCount);
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacedCoordinatorGrantsNoLeaseTogetherWithOneThatMissedTheRevocation(boolean isPaused) {
    ScriptedJob job = new ScriptedJob();
    SimulatedCluster cluster = job.simulation.getCluster();
    WorkerProcess worker = job.getLoop(job.owner).getWorker();
    SimulatedProcess replaced = cluster.getProcess("coordinator-0");
    job.faults.cutOffCoordinator(replaced, 60 * SECOND);
    replaced.pauseFor(isPaused ? 60 * SECOND : 0);
    cluster.replaceCoordinator("coordinator-0");
    job.runWithLoad(8 * SECOND);
    List<SimulatedProcess> oldSide =
        List.of(worker.getProcess(), replaced, cluster.getProcess("coordinator-1"));
    job.cutOffOldSide(oldSide);
    job.runUntilEpoch(job.owner, 2);
    job.runUntilRunning(job.owner);
    replaced.resume();
    job.runWithLoad(5 * SECOND);
    assertThat(worker.isReady()).isFalse();
    job.assertConverges();
  }

  @Test
  void leaseOnASlowClockEndsBeforeFastCoordinatorsFenceIt() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.leaseNanos = 5 * SECOND;
              options.maxClockDrift = 0.02;
            });
    for (int epoch = 2; epoch <= 5; epoch++) {
      WorkerProcess worker = job.getLoop(job.owner).getWorker();
      job.revokeSilently(worker.getMachine(), 6 * SECOND);
      job.runUntilEpoch(job.owner, epoch);
      job.runUntilRunning(job.owner);
      assertThat(worker.isReady()).isFalse();
      job.runWithLoad(2 * SECOND);
    }
    job.assertConverges();
  }

  @Test
  void frozenWorkerHasNoLeaseAlthoughItsMonotonicClockStoodStill() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    WorkerLoop oldLoop = job.getLoop(job.owner);
    job.faults.freezeNode(job.getMachine(job.owner), 5 * SECOND);
    job.faults.pauseThread(oldLoop.getWorker().getHeartbeatThread(), 7 * SECOND);
    job.runWithLoad(5 * SECOND);
    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
    assertThat(job.readKey(oldLoop).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
    job.assertConverges();
  }

  @Test
  void sourceThatPausesAfterItsLeaseCheckSendsNothingBeyondItsSuccessorsHead() {
    ScriptedJob job = new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    WorkerLoop oldLoop = job.getLoop(SOURCE);
    String oldMachine = job.getMachine(SOURCE);
    String ownerMachine = job.getMachine(job.owner);
    // The owner gets its grants but no placement, so it stays subscribed to the old source.
    var placements = job.holdControlMessages(ControlMessage.StateUpdate.class, ownerMachine);
    var successorFetches =
        job.simulation
            .getKafka()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.operation().equals("fetch")
                        && !request.sender().getProcess().getMachine().equals(oldMachine));
    oldLoop
        .getThread()
        .interruptAt(
            InterruptionPoint.AFTER_LEASE_CHECK,
            () -> {
              job.revokeSilently(oldMachine, 20 * SECOND);
              job.runUntilEpoch(SOURCE, 2);
              job.runUntilRunning(SOURCE);
              job.produceKeyEvents(3);
              job.simulation.runFor(100 * MILLISECOND);
            });
    job.runUntilEpoch(SOURCE, 2);
    job.simulation.runFor(500 * MILLISECOND);
    job.readKey(job.getLoop(job.owner));
    placements.releaseItems();
    job.restartTasks(job.owner);
    job.runUntilRunning(job.owner);
    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.ABSENT);
    successorFetches.releaseItems();
    job.assertConverges();
  }

  @Test
  void unconfirmedCheckpointCausesNoDeletion() {
    ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);
    job.runWithLoad(5 * SECOND);
    var put = job.holdStoreRequests(SOURCE, "put", ".checkpoint");
    job.runWithLoad(2 * SECOND);
    assertThat(put.getHeldCount()).isOne();
    List<String> deletedNames = job.listStoreRequests(SOURCE, "delete");

    job.faults.pauseThread(job.getLoop(SOURCE).getWorker().getHeartbeatThread(), 2 * SECOND);
    put.releaseItems();
    job.simulation.runFor(1900 * MILLISECOND);

    assertThat(job.listStoreRequests(SOURCE, "delete")).isEqualTo(deletedNames);
    job.simulation.runFor(SECOND);
    assertThat(job.listStoreRequests(SOURCE, "delete")).hasSizeGreaterThan(deletedNames.size());
    job.assertConverges();
  }

  @Test
  void checkpointCountsOnlyAfterAHeartbeatThatFollowsItsPut() {
    ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);
    var put = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceKeyEvents(1);
    job.runUntilHeld(put);
    job.faults.pauseThread(job.getLoop(job.owner).getWorker().getHeartbeatThread(), 2 * SECOND);
    put.releaseItems();
    job.simulation.runFor(1900 * MILLISECOND);
    assertThat(job.faults.listCheckpoints(job.owner)).hasSize(1);
    assertThat(job.getMetric(job.owner, TaskMetric.CHECKPOINTS)).isZero();
    job.runUntilCheckpoint(job.owner);
    job.assertConverges();
  }
}
