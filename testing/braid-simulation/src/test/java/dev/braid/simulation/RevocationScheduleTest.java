package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.host.TaskState;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * What must have happened before the successor of a revoked worker starts and publishes (R7, R12).
 */
class RevocationScheduleTest {
  private final ScriptedJob job = new ScriptedJob(options -> options.leaseNanos = 5 * SECOND);
  private final WorkerProcess worker = job.getLoop(job.owner).getWorker();
  private final String machine = worker.getMachine();

  @Test
  void delayedGrantDoesNotExtendALease() {
    var grants = job.holdControlMessages(ControlMessage.Grant.class, machine);
    job.runWithLoad(SECOND);
    job.revokeSilently(machine, 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    job.runUntilRunning(job.owner);

    var requests =
        job.simulation.getNetwork().getInterceptor().holdItems(message -> message.isFrom(machine));
    job.simulation.getNetwork().getFaults().clearFaults();
    grants.releaseItems();
    job.runWithLoad(SECOND);

    assertThat(worker.isReady()).isFalse();
    requests.dropItems();
    job.assertConverges();
  }

  @Test
  void revokedWorkerThatNeverLearnsOfItGetsNoGrant() {
    var updates = job.holdControlMessages(ControlMessage.StateUpdate.class, machine);
    job.revokeSilently(machine, SECOND);
    job.runUntilEpoch(job.owner, 2);

    job.runUntilRunning(job.owner);
    job.runWithLoad(SECOND);

    assertThat(worker.isReady()).isFalse();
    updates.releaseItems();
    job.assertConverges();
  }

  @Test
  void coordinatorWhoseGrantExpiresFirstCannotFenceAlone() {
    job.faults.disturbNetwork(
        "cut off coordinator-2 from " + machine,
        SimulatedNetwork.LinkFault.ofPartition(
            message -> message.isFrom(machine) && message.isTo("coordinator-2")),
        20 * SECOND);
    job.runWithLoad(5 * SECOND);

    job.revokeSilently(machine, 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);

    assertSuccessorWaitsForTheLease();
  }

  @Test
  void restartedCoordinatorsWaitOutTheGrantsThatTheyForgot() {
    job.runWithLoad(SECOND);
    job.revokeSilently(machine, 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);

    job.faults.crashNode("coordinator-0", false);
    job.faults.crashNode("coordinator-1", false);
    job.simulation.getCluster().startMissingNodes();

    assertSuccessorWaitsForTheLease();
  }

  @Test
  void replacementDoesNotConfirmWhileItsPredecessorGrantsWithAnUninformedCoordinator() {
    SimulatedCluster cluster = job.simulation.getCluster();
    List<SimulatedProcess> oldSide =
        List.of(
            worker.getProcess(),
            cluster.getProcess("coordinator-0"),
            cluster.getProcess("coordinator-1"));
    job.cutOffOldSide(oldSide);

    cluster.replaceCoordinator("coordinator-0");
    job.runUntilEpoch(job.owner, 2);
    job.runWithLoad(12 * SECOND, SECOND);

    assertThat(worker.isReady()).isTrue();
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RESTORING);
    job.assertConverges();
  }

  @Test
  void successorPublishesOnlyWithHeadsThatItAskedForAfterTheFence() {
    // After a newer checkpoint, the successor would discard its replay and its heads anyway.
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.runWithLoad(SECOND);
    job.revokeSilently(machine, 20 * SECOND);
    job.runUntilEpoch(job.owner, 2);
    job.runWithLoad(SECOND);

    var subscriptions = job.holdPackets(MessageType.DELTA_STATUS, List.of(job.owner));
    job.simulation.runUntil(
        "the successor starts", () -> job.getState(job.owner) != TaskState.RESTORING);
    job.simulation.runFor(500 * MILLISECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.UNAVAILABLE);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.CATCHING_UP);
    checkpoints.dropItems();
    subscriptions.releaseItems();
    job.assertConverges();
  }

  private void assertSuccessorWaitsForTheLease() {
    job.runWithLoad(2 * SECOND);
    assertThat(worker.isReady()).isTrue();
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RESTORING);
    job.runUntilRunning(job.owner);
    assertThat(worker.isReady()).isFalse();
    job.assertConverges();
  }
}
