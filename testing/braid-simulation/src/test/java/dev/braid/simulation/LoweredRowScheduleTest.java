package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.fault.Damage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lost input takes a key from version 5 to 2, in a snapshot with frames of one row. The sink must
 * stop, whatever else fails (R10).
 */
class LoweredRowScheduleTest {
  private final ScriptedJob job =
      ScriptedJob.createWithoutSentPositions(
          options -> {
            options.maxFrameBytes = 1;
            options.spillRowCount = 64;
          });
  private final List<byte[]> lostValues = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void resentRecordsAndARestartedOwnerLowerNoRow(int earlierKeyCount) {
    losePublishedEvents(earlierKeyCount);
    job.restartTasks(job.owner);
    resendLostValues(1);

    assertTopicKeepsItsRow();
  }

  @Test
  void sinkWithoutAWorkingDiskFindsTheLowerVersion() {
    job.simulation
        .getCluster()
        .listWorkers()
        .forEach(worker -> worker.getDisk().failRequestsFor(3600 * SECOND));
    losePublishedEvents(40);
    resendLostValues(3);

    assertTopicKeepsItsRow();
  }

  /**
   * Loses 3 of the key's 5 published events, and returns once the sink has failed. The loss also
   * lowers {@code earlierKeyCount} keys that precede it in the snapshot.
   */
  private void losePublishedEvents(int earlierKeyCount) {
    job.produceEvents(2000, 1);
    job.simulation.runFor(30 * SECOND);
    int retainedEndOffset = Math.toIntExact(job.getInputLog().getEndOffset()) + earlierKeyCount + 2;
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceEvents(earlierKeyCount, 1);
    job.produceKeyEvents(5);
    job.produceEvents(earlierKeyCount, 1);
    job.simulation.runFor(2 * SECOND);
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
    lostValues.addAll(job.getInputLog().listValues(retainedEndOffset));
    Damage.truncatePartition(job.simulation, 0, retainedEndOffset);
    RepairOutcomes.runUntilSinkFindsLoss(job);
    job.simulation.runFor(2 * SECOND);
  }

  private void resendLostValues(int valueCount) {
    lostValues
        .subList(0, valueCount)
        .forEach(value -> job.getInputLog().appendRecord(value, false));
  }

  private void assertTopicKeepsItsRow() {
    RepairOutcomes.assertRefused(job, job.sink, Diagnosis.Kind.DIVERGED);
    job.assertKeyStaysUnavailable(SECOND);
    assertThat(getLastResultVersion()).as("last version in the topic").isEqualTo(5);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DIVERGED);
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}
