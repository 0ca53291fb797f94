package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gap of a rebuilt owner stays open until that owner's checkpoints have passed it (R10). */
class RebuiltOwnerGapTest {
  private static final int DELETED_EVENT_COUNT = 3;

  private final ScriptedJob job = new ScriptedJob();

  /** The held checkpoints of a partial task keep the deleted records in the output buffer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void topicMatchesAnOwnerThatRestartsBeforeItsFirstCheckpoint(int newEventCount) {
    var partialPuts = job.holdStoreRequests(job.partials.get(0), "put", "");
    job.produceKeyEvents(DELETED_EVENT_COUNT);
    job.simulation.runFor(5 * SECOND);
    job.getInputLog().deleteRecordsBefore(DELETED_EVENT_COUNT);
    rebuildOwner();
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.simulation.runFor(3 * SECOND);
    partialPuts.releaseItems();
    job.produceKeyEvents(newEventCount);
    job.simulation.runFor(3 * SECOND);
    assertVersion(DELETED_EVENT_COUNT + newEventCount);

    job.restartTasks(SOURCE, job.owner);
    ownerPuts.dropItems();
    job.simulation.runFor(15 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
    assertVersion(newEventCount);
    job.assertConverges();
    var state = job.simulation.getCluster().listCoordinators().get(0).getClusterState();
    assertThat(state.listRunningJobs().get(0).getCheckpointRecord(job.sink).passedGapCount())
        .as("closed gaps")
        .isEqualTo(job.simulation.getTopology().repairs().gaps().size());
  }

  private void rebuildOwner() {
    String prefix = job.simulation.getTopology().getStoragePrefix(job.owner);
    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ false);
    job.simulation.runUntil("the owner fails", () -> job.getState(job.owner) == TaskState.FAILED);
    job.simulation.runFor(SECOND);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).repairOnce();
    job.simulation.runUntil(
        "the repair is stored",
        () -> !job.simulation.getTopology().getStoragePrefix(job.owner).equals(prefix));
  }

  private void assertVersion(long expected) {
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(expected);
    assertThat(job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key))
        .as("last version in the topic")
        .isEqualTo(expected);
  }
}
