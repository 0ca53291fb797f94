package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateCodec;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

/** All tasks of a view with a retention lose their objects while the cluster is down (R13). */
class DeletionAtUpgradeTest {
  private static final String STATE_OBJECT = "cluster/state";

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.window = new WindowShape(60_000, 1, 60_000);
            options.windowStartMillis = SimulationContext.START_WALL_MILLIS;
          });

  @Test
  void ownerFailsWithACheckpointRecord() {
    restartWithoutObjects(UnaryOperator.identity());

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
  }

  @Test
  void ownerFailsWithTheClusterStateOfAnEarlierRelease() {
    restartWithoutObjects(unused -> CheckpointRecord.NONE);

    expectFailure(
        "A deletion of all objects of a windowed view can go unnoticed at an upgrade",
        "but was: RUNNING",
        () -> assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED));
  }

  @Test
  void ownerFailsIfItHasRestoredASealSinceTheUpgrade() {
    var producer = job.simulation.getProducer();
    producer.produceEvent(
        0, List.of(job.key), false, SimulationContext.START_WALL_MILLIS - 7_200_000);
    for (int round = 0; round < 150; round++) {
      for (int partition = 0; partition < 2; partition++) {
        producer.produceEvent(
            partition, List.of(job.key), false, SimulationContext.START_WALL_MILLIS - 3_600_000);
      }
      job.simulation.runFor(SECOND / 5);
    }
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS)).isPositive();
    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    editStoredRecords(unused -> CheckpointRecord.NONE);
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(task -> job.holdStoreRequests(task, "put", ".checkpoint"));
    job.faults.healCluster();
    job.simulation.runFor(10 * SECOND);

    restartWithoutObjects(UnaryOperator.identity());

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
  }

  private void restartWithoutObjects(UnaryOperator<CheckpointRecord> recordEditor) {
    for (int round = 0; round < 10; round++) {
      job.simulation
          .getProducer()
          .produceEvent(0, List.of(job.key), false, SimulationContext.START_WALL_MILLIS);
      job.simulation.runFor(SECOND);
    }
    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    editStoredRecords(recordEditor);
    job.simulation
        .getTopology()
        .listTasks()
        .forEach(task -> Damage.loseState(job.simulation, task, /* deletesObjects= */ true));
    job.faults.healCluster();
    job.simulation.runFor(20 * SECOND);
  }

  private void editStoredRecords(UnaryOperator<CheckpointRecord> editor) {
    var bucket = job.simulation.getBucket();
    ByteReader reader = new ByteReader(bucket.findObject(STATE_OBJECT).orElseThrow().content());
    ByteWriter writer = new ByteWriter();
    writer.writeByte(reader.readByte());
    writer.writeLong(reader.readLong());
    StateChange state = StateCodec.readChange(reader);
    StateCodec.writeChange(
        writer,
        new StateChange(
            state.baseVersion(),
            state.version(),
            state.header(),
            state.coordinators(),
            state.sessions(),
            state.fencedSessions(),
            state.jobs(),
            state.removedJobs(),
            state.tasks().stream()
                .map(task -> task.withCheckpoints(editor.apply(task.checkpoints())))
                .toList()));
    // This is the length of the list of recent changes.
    writer.writeVarLong(0);
    CRC32C checksum = new CRC32C();
    checksum.update(writer.getArray(), 0, writer.size());
    writer.writeInt((int) checksum.getValue());
    bucket.putObject(STATE_OBJECT, writer.toByteArray());
  }
}
