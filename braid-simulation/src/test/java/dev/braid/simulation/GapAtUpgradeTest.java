package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.repair.RepairPlan;
import dev.braid.simulation.fault.Damage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The gaps of an earlier release still apply, but excuse no lower version. */
class GapAtUpgradeTest {
  private final ScriptedJob job = new ScriptedJob();

  @Test
  void sourceOmitsItsStoredGap() {
    job.faults.restartTask(SOURCE, 3 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceKeyEvents(6);
    job.getInputLog().deleteRecordsBefore(2);
    job.key.markLostEvents(event -> event.getOffset() < 4);

    storeGaps(List.of(createSourceGap(2, 4)), Map.of());
    job.assertConverges();
    restartAllTasks();

    assertThat(getLastResultVersion()).isEqualTo(2);
  }

  @Test
  void ownerSkipsItsStoredGapAndGetsItsSplitEvents() {
    job.faults.restartTask(job.owner, 12 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    long endOffset = job.getInputLog().getEndOffset();
    job.getInputLog().deleteRecordsBefore(endOffset);
    job.key.markLostEvents(event -> event.getOffset() < ScriptedJob.BLOCK_SIZE);
    job.restartTasks(SOURCE);

    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(job.owner), 0, endOffset, Diagnosis.Kind.DELETED, 1)),
        Map.of());
    job.assertConverges();
    restartAllTasks();

    assertThat(getLastResultVersion()).isEqualTo(2L * ScriptedJob.BLOCK_SIZE);
  }

  @Test
  void ownerKeepsTheFrozenSlotsOfAResetPartialTask() {
    TaskId partial = job.partials.get(0);
    job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    job.getInputLog().deleteRecordsBefore(1);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    job.simulation.runFor(3 * SECOND);
    long endOffset = job.getInputLog().getEndOffset();

    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(partial), 0, endOffset, Diagnosis.Kind.STATE_LOST, 1),
            AcceptedGap.ofReceivers(
                TaskId.ofSource(1), List.of(partial), 0, 0, Diagnosis.Kind.STATE_LOST, 1)),
        Map.of(partial.pack(), 1));

    job.runUntilRunning(partial);
    // The first restart repeats the freezing of the slots, and the second must not.
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      job.restartTasks(job.owner);
      job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
      job.simulation.runFor(5 * SECOND);
      job.readUntilKeyIsCurrent();
    }
    restartAllTasks();

    assertThat(getLastResultVersion()).isEqualTo(job.key.getEvents().size());
  }

  /** Held checkpoints keep the owner from passing the gap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedGapHidesNoLaterLoss(boolean holdsCheckpoints) {
    if (holdsCheckpoints) {
      job.holdStoreRequests(job.owner, "put", "");
    }
    job.faults.restartTask(SOURCE, 3 * SECOND);
    job.simulation.runFor(SECOND);
    job.getInputLog().appendRecord(new byte[0], false);
    storeGaps(List.of(createSourceGap(1, 1)), Map.of());
    job.simulation.runFor(10 * SECOND);
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(5);
    job.simulation.runFor(2 * SECOND);
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());

    Damage.truncatePartition(job.simulation, 0, 3);

    RepairOutcomes.assertRefused(job);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
    assertThat(getLastResultVersion()).isEqualTo(5);
  }

  private void restartAllTasks() {
    job.simulation.runFor(5 * SECOND);
    job.restartTasks(job.simulation.getTopology().listTasks().toArray(TaskId[]::new));
    job.assertConverges();
  }

  private static AcceptedGap createSourceGap(long readOffset, long toOffset) {
    return new AcceptedGap(
        SOURCE,
        List.of(),
        0,
        readOffset,
        toOffset,
        Diagnosis.Kind.DELETED,
        1,
        null,
        null,
        null,
        null);
  }

  private void storeGaps(List<AcceptedGap> gaps, Map<Integer, Integer> rebuildCounts) {
    JobTopology topology = job.simulation.getTopology();
    JobTopology repaired =
        topology.withRepairs(
            topology.input().topicId(), topology.results(), new Repairs(gaps, rebuildCounts));
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator.repairJob(
                    new RepairPlan(topology, repaired, coordinator.listFailures(topology.name())),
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
