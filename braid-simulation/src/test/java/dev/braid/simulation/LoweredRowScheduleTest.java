package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * An accepted loss lowers a key from version 5 to 2, in a snapshot with frames of one row. The sink
 * must compare each later row with the key's last committed record (R10).
 */
class LoweredRowScheduleTest {
  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.maxFrameBytes = 1;
            options.spillRowCount = 64;
          });
  private final List<byte[]> lostValues = new ArrayList<>();

  @Test
  void sinkFindsALoweredRecordInASettledRangeAfterAFailedCommit() {
    acceptLoss(40);
    runUntilKeyIsLowered();
    job.simulation.runFor(50 * MILLISECOND);

    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.runUntilHeld(commit);
    resendLostValues(3);
    job.simulation.runFor(500 * MILLISECOND);
    commit.dropItems();
    job.simulation.runFor(20 * SECOND);

    assertLastVersion(5);
  }

  @Test
  void sinkWithoutAWorkingDiskFindsALoweredRecordOfTheSameSnapshot() {
    job.simulation
        .getCluster()
        .listWorkers()
        .forEach(worker -> worker.getDisk().failRequestsFor(3600 * SECOND));
    acceptLoss(40);
    runUntilKeyIsLowered();

    resendLostValues(3);
    job.simulation.runFor(20 * SECOND);

    assertLastVersion(5);
  }

  @Test
  void ownerThatRestoresACheckpointOfMidSnapshotRevealsNoOtherLoss() {
    acceptLoss(40);
    runUntilKeyIsLowered();
    job.simulation.runFor(50 * MILLISECOND);
    var commits = job.holdKafkaRequests(job.sink, "commit");
    job.produceColdEvents(1, 10);
    job.simulation.runFor(3 * SECOND);
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    commits.releaseItems();
    job.simulation.runFor(10 * SECOND);
    int sinkEpoch = job.getEpoch(job.sink);

    job.faults.restartTask(job.owner, 2 * SECOND);
    job.simulation.runFor(SECOND);
    checkpoints.dropItems();
    resendLostValues(1);
    job.simulation.runFor(20 * SECOND);

    assertThat(job.getState(job.sink)).isEqualTo(TaskState.RUNNING);
    assertThat(job.getEpoch(job.sink)).isEqualTo(sinkEpoch);
    assertLastVersion(3);
  }

  @Test
  void abortedRecordDoesNotSupersedeTheScannedOne() {
    acceptLoss(0);
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.runUntilHeld(commit);
    resendLostValues(3);
    job.simulation.runFor(500 * MILLISECOND);

    commit.dropItems();
    job.simulation.runFor(20 * SECOND);

    assertLastVersion(5);
    assertThat(job.countPath("open result transaction aborted")).isOne();
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).as("written rows").isZero();
  }

  /**
   * Loses 3 of the key's 5 published events, and returns once a repair has restarted the sink. The
   * loss also lowers {@code earlierKeyCount} keys that precede it in the snapshot.
   */
  private void acceptLoss(int earlierKeyCount) {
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
    job.simulation.runUntil("the sink fails", () -> job.getState(job.sink) == TaskState.FAILED);
    job.simulation.runFor(2 * SECOND);
    int epoch = job.getEpoch(job.sink);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).repairOnce();
    job.runUntilEpoch(job.sink, epoch + 1);
  }

  private void runUntilKeyIsLowered() {
    job.simulation.runUntil("the topic has version 2", () -> getLastResultVersion() == 2);
  }

  private void resendLostValues(int valueCount) {
    lostValues
        .subList(0, valueCount)
        .forEach(value -> job.getInputLog().appendRecord(value, false));
  }

  private void assertLastVersion(long expectedVersion) {
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(expectedVersion);
    assertThat(getLastResultVersion()).as("last version in the topic").isEqualTo(expectedVersion);
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}
