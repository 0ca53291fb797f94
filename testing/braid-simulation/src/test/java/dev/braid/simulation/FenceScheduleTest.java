package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.fault.ExitReports;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The ways to fence a session without waiting for a stored confirmation, and their limits (R12).
 */
class FenceScheduleTest {
  private final ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);
  private final WorkerProcess worker = job.getLoop(job.owner).getWorker();
  private final String machine = worker.getMachine();

  @Test
  void checkpointOfAnExitedWorkerLandsAfterItsSuccessorHasPublished() {
    job.runWithLoad(SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.runWithLoad(SECOND);
    job.runUntilHeld(puts);
    puts.stopMatching();

    killWorker(machine);
    job.runWithLoad(SECOND);

    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    puts.releaseItems();
    job.runWithLoad(SECOND);
    job.restartTasks(job.owner);
    job.assertConverges();
  }

  @Test
  void exitOfAWaitingSuccessorDoesNotFenceItsPredecessor() {
    job.runWithLoad(SECOND);
    job.revokeSilently(machine, 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);

    killWorker(job.getMachine(job.owner));
    job.runUntilEpoch(job.owner, 3);
    job.runWithLoad(2 * SECOND);

    assertThat(worker.isReady()).isTrue();
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RESTORING);
    job.assertConverges();
  }

  /** The owner's loop still has the old epoch when its successor starts. */
  @Test
  void workerEndsItsLeaseBeforeItReportsTheEndOfItsSession() {
    job.runWithLoad(SECOND);
    job.getLoop(job.owner).getThread().pauseFor(2 * SECOND);

    job.faults.closeConnections(machine);
    job.runWithLoad(SECOND);

    assertThat(job.getEpoch(job.owner)).isEqualTo(2);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    job.assertConverges();
  }

  @Test
  void successorStartsWhileTheWriteOfItsFenceHangs() {
    job.revokeSilently(machine, 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    var writes =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(request -> request.operation().equals("compareAndSwap"));

    job.runUntilHeld(writes);
    job.runWithLoad(500 * MILLISECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    writes.releaseItems();
    job.assertConverges();
  }

  @Test
  void coordinatorThatWasPausedThroughATakeoverDoesNotResumeBesideOneUninformedPeer() {
    SimulatedCluster cluster = job.simulation.getCluster();
    job.cutOffOldSide(
        Stream.of(machine, "coordinator-0", "coordinator-2").map(cluster::getProcess).toList());
    job.faults.pauseNode("coordinator-0", 35 * SECOND);
    job.faults.crashNode("coordinator-1", true);
    cluster.replaceCoordinator("coordinator-0", /* keepsDirectoryId= */ true);
    cluster.replaceCoordinator("coordinator-1", /* keepsDirectoryId= */ true);

    job.runWithLoad(34 * SECOND, SECOND);
    assertThat(job.getEpoch(job.owner)).isGreaterThan(1);
    job.runWithLoad(10 * SECOND, SECOND);

    assertThat(worker.isReady()).isFalse();
    job.assertConverges();
  }

  private void killWorker(String killedMachine) {
    job.faults.crashNode(killedMachine, false);
    ExitReports.sendReport(job.simulation, killedMachine, 3 * MILLISECOND);
  }
}
