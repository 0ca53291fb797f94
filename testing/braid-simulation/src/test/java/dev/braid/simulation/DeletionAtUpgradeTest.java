package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.ExpiryBackup;
import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.metadata.OwnerMetadata;
import dev.braid.core.metadata.PartialMetadata;
import dev.braid.core.metadata.StoredExpiry;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateCodec;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.Horizon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tasks of a view with a retention lose their objects while the cluster is down (R13). */
class DeletionAtUpgradeTest {
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 7_200_000;
  private static final String STATE_OBJECT = "cluster/state";

  private ScriptedJob job = createJob(UnaryOperator.identity());

  private static ScriptedJob createJob(UnaryOperator<ViewPlan> viewEditor) {
    return new ScriptedJob(
        options -> {
          options.window = new WindowShape(60_000, 1, 60_000);
          options.windowStartMillis = OLD_MILLIS;
          options.firstViewEditor = viewEditor;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupOffsetsKeepAnExpiredWindowFromReturning(boolean losesFirstRequests) {
    job = createJob(view -> view.withLanguageVersion(0));
    expireWindow();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    var kafka = job.simulation.getKafka();
    kafka.setGroupOffsets(Map.of(0, 0L, 1, 1L));
    var requests =
        kafka
            .getService()
            .getInterceptor()
            .holdItems(
                request -> losesFirstRequests && request.operation().equals("listGroupOffsets"));

    restartWithoutObjects(unused -> CheckpointRecord.NONE);
    assertThat(job.getState(job.owner).isPublishing()).isFalse();
    requests.dropItems();

    // The first repair rebuilds the owner, which then finds no record of its horizon.
    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.EXPIRY_LOST);
    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
  }

  @Test
  void ownerWithoutGroupOffsetsStopsInPlaceOfReturningAnExpiredWindow() {
    job = createJob(view -> view.withLanguageVersion(0));
    expireWindow();
    job.simulation.getKafka().setGroupOffsets(Map.of());

    restartWithoutObjects(unused -> CheckpointRecord.NONE);

    assertThat(RepairOutcomes.getDiagnosis(job, job.owner).kind())
        .isEqualTo(Diagnosis.Kind.EXPIRY_UNKNOWN);
    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);
  }

  @Test
  void repairConfirmsTheReplayOfAnOwnerWithoutGroupOffsets() {
    job = createJob(view -> view.withLanguageVersion(0));
    restartWithoutObjects(unused -> CheckpointRecord.NONE);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);

    RepairOutcomes.assertRepaired(job);

    assertThat(readWindow(SimulationContext.START_WALL_MILLIS).row().version()).isEqualTo(10);
  }

  /** An earlier release committed the start offsets until every receiver had a checkpoint. */
  @Test
  void ownerReplaysAllInputIfTheGroupHasTheStartOffsets() {
    job = createJob(view -> view.withLanguageVersion(0));
    job.simulation.getKafka().setGroupOffsets(Map.of(0, 0L, 1, 0L));

    restartWithoutObjects(unused -> CheckpointRecord.NONE);

    job.assertConverges();
    assertThat(readWindow(SimulationContext.START_WALL_MILLIS).row().version()).isEqualTo(10);
  }

  @Test
  void ownerFailsWithACheckpointRecord() {
    restartWithoutObjects(UnaryOperator.identity());

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
  }

  @Test
  void ownerThatHasExpiredNothingReplaysWithoutARepair() {
    restartWithoutObjects(UnaryOperator.identity());
    TaskState state = job.getState(job.owner);

    expectFailure(
        "An owner with a retention needs a repair although nothing has expired",
        "FAILED",
        () -> assertThat(state).isNotEqualTo(TaskState.FAILED));
  }

  /** This state equals that of an intact job which was upgraded before its first checkpoint. */
  @Test
  void ownerWithoutACheckpointRecordReplaysAllInput() {
    restartWithoutObjects(unused -> CheckpointRecord.NONE);

    job.assertConverges();
    assertThat(readWindow(SimulationContext.START_WALL_MILLIS).row().version()).isEqualTo(10);
  }

  @Test
  void ownerWithoutABackupIsRebuiltWithTheHorizonAndCountsOfAnEarlierRelease() {
    upgradeAndRebuildOwner(/* hasExpiryBackups= */ true);

    job.assertConverges();
    assertThat(job.countPath("REBUILD of AGGREGATE after STATE_LOST")).isOne();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isEqualTo(2);
  }

  @Test
  void rebuiltOwnerPublishesOnlyOnceItsBackupHoldsTheAdoptedHorizon() {
    upgradeAndRebuildOwner(/* hasExpiryBackups= */ true);
    var copies = job.holdBackupCheckpoints();
    job.simulation.runFor(20 * SECOND);
    assertThat(readWindow(OLD_MILLIS).result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE);

    copies.releaseItems();
    job.assertConverges();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
  }

  @Test
  void rebuiltOwnerStopsIfNoPartialTaskHasTheRecordedHorizon() {
    upgradeAndRebuildOwner(/* hasExpiryBackups= */ false);
    job.simulation.runFor(30 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
    assertThat(job.countPath("repair refused")).isPositive();
  }

  /** Format version 4 recorded that an owner has checkpoints, but none of its horizons. */
  @Test
  void rebuiltOwnerStopsIfNeitherARecordNorAPartialTaskExcludesAnExpiry() {
    restartWithoutObjects(
        record -> CheckpointRecord.ofExpiry(record.hasCheckpoints(), Horizon.NO_TIME));
    new RepairOperator(job.simulation, job.simulation.getContext().random().split(), true)
        .startRepairing();
    job.simulation.runFor(30 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
    assertThat(job.countPath("repair refused")).isPositive();
  }

  /** Without a record, only the partial tasks can show that the owner's checkpoint is outdated. */
  @Test
  void outdatedOwnerPublishesNothingAfterOneReportOfALaterHorizon() {
    job.produceColdEvents(0, 1);
    job.runUntilCheckpoint(job.owner);
    var outdatedObjects = job.copyObjects(job.owner);
    var bucket = job.simulation.getBucket();
    TaskId otherOwner = new TaskId(job.owner.kind(), 0, 1 - job.owner.index());
    // A held receiver keeps the sources from raising their trim offsets.
    job.faults.restartTask(otherOwner, 45 * SECOND);
    upgradeAndRebuildOwner(/* hasExpiryBackups= */ true);
    editStoredRecords(unused -> CheckpointRecord.NONE);
    outdatedObjects.forEach(bucket::putObject);
    var reports = job.holdPackets(MessageType.ROW_FRAME, job.partials.subList(0, 1));
    job.simulation.runFor(15 * SECOND);
    assertThat(job.getState(job.owner).isPublishing()).isFalse();

    reports.releaseItems();
    job.assertConverges();
    assertThat(readWindow(OLD_MILLIS).isExpired()).isTrue();
  }

  /** Expires a window, and converts the stored state to what format version 6 had in its place. */
  private void upgradeAndRebuildOwner(boolean hasExpiryBackups) {
    expireWindow();
    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    List<StoredExpiry> states = new ArrayList<>();
    editCheckpoints(job.owner, metadata -> states.add(((OwnerMetadata) metadata).expiry()));
    StoredExpiry expiry = states.get(states.size() - 1);
    long[] counts =
        LongStream.concat(Arrays.stream(expiry.counts().includedCounts()), LongStream.of(1))
            .toArray();
    ExpiryBackup backup =
        new ExpiryBackup(
            new ExpiryBackup.Version(0, expiry.horizonMillis()), 1, counts, new byte[0]);
    for (TaskId partial : job.partials) {
      int edge = new KeyRouter(job.simulation.getTopology()).listOwners(partial).indexOf(job.owner);
      editCheckpoints(
          partial,
          metadata ->
              ((PartialMetadata) metadata).expiry().backups()[edge] =
                  hasExpiryBackups ? backup : null);
    }
    deleteBackups();
    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ true);
    for (int partition = 0; partition < 2; partition++) {
      job.simulation.getProducer().produceEvent(partition, List.of(job.key), false, OLD_MILLIS);
    }
    job.faults.healCluster();
    new RepairOperator(
            job.simulation, job.simulation.getContext().random().split(), !hasExpiryBackups)
        .startRepairing();
  }

  private void deleteBackups() {
    var bucket = job.simulation.getBucket();
    bucket.listObjects("backups/").forEach(object -> bucket.deleteObject(object.name()));
  }

  private void editCheckpoints(TaskId task, Consumer<TaskMetadata> editor) {
    CheckpointEditor.replaceMetadata(
        job,
        task,
        metadata -> {
          editor.accept(metadata);
          return metadata;
        });
  }

  private Observation.Read readWindow(long timeMillis) {
    return job.readKey(
        job.getLoop(job.owner),
        job.simulation.getProducer().getWindowKey(job.key, timeMillis - timeMillis % 60_000));
  }

  private void expireWindow() {
    var producer = job.simulation.getProducer();
    producer.produceEvent(0, List.of(job.key), false, OLD_MILLIS);
    for (int round = 0; round < 150; round++) {
      for (int partition = 0; partition < 2; partition++) {
        producer.produceEvent(
            partition, List.of(job.key), false, SimulationContext.START_WALL_MILLIS - 3_600_000);
      }
      job.simulation.runFor(SECOND / 5);
    }
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS)).isPositive();
  }

  @Test
  void ownerFailsIfItHasRestoredASealSinceTheUpgrade() {
    expireWindow();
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
    deleteBackups();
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
