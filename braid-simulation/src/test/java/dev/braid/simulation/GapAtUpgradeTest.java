package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.repair.RepairPlan;
import dev.braid.simulation.fault.Damage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An earlier release has accepted a gap, and has left the row of a removed key in the topic. */
class GapAtUpgradeTest {
  private final ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removedKeyGetsATombstone(boolean hasLaterRepair) {
    removeKeyWithoutTombstone();
    assertThat(getLastResultVersion()).isEqualTo(5);

    AcceptedGap earlierGap = createGap(1);
    AcceptedGap laterGap = createGap(2).withInputLeaderEpochs(List.of(1, 1));
    storeGaps(hasLaterRepair ? List.of(earlierGap, laterGap) : List.of(earlierGap));
    job.simulation.runFor(10 * SECOND);

    assertThat(getLastResultVersion()).as("version of the removed key in the topic").isZero();
    job.produceKeyEvents(1);
    job.assertConverges();
    assertThat(getLastResultVersion()).isOne();
  }

  /** No task notices this loss, and later checkpoints have passed it. */
  private void removeKeyWithoutTombstone() {
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(5);
    job.simulation.runFor(2 * SECOND);
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
    Damage.truncatePartition(job.simulation, 0, 0);
    job.produceColdEvents(0, 10);
    job.simulation.runFor(15 * SECOND);
  }

  private AcceptedGap createGap(long acceptedWallMillis) {
    return AcceptedGap.ofReceivers(
        SOURCE, List.of(job.owner), 0, 5, Diagnosis.Kind.STATE_LOST, acceptedWallMillis);
  }

  private void storeGaps(List<AcceptedGap> gaps) {
    JobTopology topology = job.simulation.getTopology();
    JobTopology repaired =
        topology.withRepairs(
            topology.input().topicId(), topology.results(), new Repairs(gaps, Map.of()));
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator.repairJob(
                    new RepairPlan(topology, repaired, List.of()),
                    Callback.of(
                        result -> {},
                        failure -> {
                          throw new AssertionError(failure);
                        })));
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}
