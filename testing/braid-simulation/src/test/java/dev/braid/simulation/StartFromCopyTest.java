package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.schema.StoredSchema;
import dev.braid.core.transfer.CopyIndex;
import dev.braid.core.transfer.CopyReader;
import dev.braid.core.transfer.CopyWriter;
import dev.braid.core.transfer.JobDescription;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.object.ObjectStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies of running jobs in a second store, and jobs that start from them. */
class StartFromCopyTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 1440 * MINUTE_MILLIS;

  private final MemoryCopyStore target = new MemoryCopyStore();
  private ScriptedJob job = new ScriptedJob(options -> options.backupIntervalNanos = SECOND);

  private int maxObjectBytes = Integer.MAX_VALUE;

  /** Runs before each read of a backup. */
  private BiConsumer<TaskId, String> beforeRead = (task, object) -> {};

  @ParameterizedTest
  @ValueSource(ints = {10, 70, 200})
  void copyUnderLoadNeedsOnlyTheInputThatItNames(int readMillis) {
    produceSavedEvents();
    beforeRead =
        (task, object) -> job.runWithLoad(readMillis * MILLISECOND, readMillis * MILLISECOND);
    CopyWriter.Result copy = copyJob();
    job.runWithLoad(2 * SECOND);
    assertThat(copy.neededOffsets().get(0)).isPositive();
    ScriptedJob next = startExactly(copy);
    next.assertConverges();
    next.produceKeyEvents(3 * BLOCK_SIZE);
    next.faults.crashCluster();
    next.assertConverges();
  }

  @Test
  void oneRecordLessIsANamedLoss() {
    produceSavedEvents();
    CopyWriter.Result copy = copyJob();
    job.runWithLoad(2 * SECOND);
    JobSuccession.cancelJob(job, CancelMode.DELETE_STATE);
    job.getInputLog().deleteRecordsBefore(copy.neededOffsets().get(0) + 1);
    assertThat(uploadCopy().runUntilPlanned().state()).isEqualTo(JobOrigin.State.REFUSED);
  }

  @Test
  void secondCopyWritesOnlyChangesAndLeavesNoGarbage() {
    job.produceEvents(300, 1);
    produceSavedEvents();
    assertThat(copyJob().writtenBytes()).isEqualTo(measureCopy());
    job.produceKeyEvents(1);
    job.simulation.runFor(SECOND);
    CopyWriter.Result second = copyJob();
    assertThat(second.writtenBytes()).isBetween(1L, second.totalBytes() / 2);
    assertThat(second.totalBytes()).isEqualTo(measureCopy());
    startExactly(second).assertConverges();
  }

  @Test
  void copyWithAnObjectThatNoStartCouldUploadIsRefused() {
    job.produceEvents(300, 1);
    produceSavedEvents();
    copyJob();
    byte[] index = target.get(CopyIndex.OBJECT_NAME).orElseThrow().content();
    produceSavedEvents();
    maxObjectBytes = 100;

    assertThatThrownBy(this::copyJob).hasMessageContaining("no job could start from the copy");
    assertThat(target.get(CopyIndex.OBJECT_NAME).orElseThrow().content()).isEqualTo(index);
  }

  @Test
  void copyAfterARescaleKeepsNoObjectOfTheParents() {
    produceSavedEvents();
    copyJob();
    RescaleScript script = new RescaleScript(job);
    script.beginRescale(4);
    script.runWithLoadUntilComplete();
    job.assertConverges();

    CopyWriter.Result second = copyJob();

    assertThat(second.totalBytes()).isEqualTo(measureCopy());
    startExactly(second).assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 8})
  void interruptedCopyLeavesTheEarlierOneWhole(int writeCount) {
    produceSavedEvents();
    CopyWriter.Result first = copyJob();
    produceSavedEvents();
    AtomicInteger remainingCount = new AtomicInteger(writeCount);
    target.beforeWrite =
        () -> {
          if (remainingCount.getAndDecrement() == 0) {
            throw new IllegalStateException("the client is killed");
          }
        };
    assertThatThrownBy(this::copyJob).hasMessage("the client is killed");
    startExactly(first).assertConverges();
  }

  @Test
  void copyThatAnotherOneOvertakesIsNotStored() {
    produceSavedEvents();
    List<CopyWriter.Result> overtaking = new ArrayList<>();
    beforeRead =
        (task, object) -> {
          if (task.kind() == TaskKind.AGGREGATE) {
            beforeRead = (unusedTask, unusedObject) -> {};
            produceSavedEvents();
            overtaking.add(copyJob());
          }
        };
    assertThat(copyJob()).isNull();
    startExactly(overtaking.get(0)).assertConverges();
  }

  @Test
  void copyIsRepeatedIfTheJobGainsASinkMeanwhile() {
    job = new ScriptedJob(options -> options.startsWithoutSink = true);
    produceSavedEvents();
    beforeRead =
        (task, object) -> {
          if (task.kind() == TaskKind.AGGREGATE) {
            beforeRead = (unusedTask, unusedObject) -> {};
            job.simulation.runUntil("the sink is added", job.addSink());
            job.assertConverges();
            new BackupOperator(job.simulation).backUpJob();
          }
        };
    assertThat(copyJob()).isNull();
    startExactly(copyJob()).assertConverges();
  }

  @Test
  void windowThatExpiresDuringTheCopyKeepsItsSplitEvents() {
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, 10 * MINUTE_MILLIS);
              options.windowStartMillis = OLD_MILLIS;
            });
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < 4 * BLOCK_SIZE; index++) {
      producer.produceEvent(0, List.of(job.key), false, OLD_MILLIS);
    }
    job.simulation.runFor(4 * SECOND);
    Set<TaskKind> copiedKinds = EnumSet.noneOf(TaskKind.class);
    beforeRead =
        (task, object) -> {
          if (copiedKinds.add(task.kind()) && copiedKinds.size() == 3) {
            expireOldWindow();
          }
        };
    ScriptedJob next = startExactly(copyJob());
    next.assertConverges();
    assertThat(next.getMetric(next.owner, TaskMetric.EXPIRED_EVENTS)).isZero();
  }

  @Test
  void damagedObjectIsReplacedOnlyByACopyThatVerifies() {
    job.produceEvents(300, 1);
    produceSavedEvents();
    copyJob();
    String name = corruptSegment();
    byte[] corrupt = target.get(name).orElseThrow().content();
    CopyWriter.Result copy = createWriter(true).tryCopy(0);
    assertThat(target.get(name).orElseThrow().content()).isNotEqualTo(corrupt);
    startExactly(copy).assertConverges();
  }

  @Test
  void taskWithADamagedCopyIsRebuiltFromKafka() {
    job.produceEvents(300, 1);
    produceSavedEvents();
    copyJob();
    corruptSegment();
    JobSuccession.cancelJob(job, CancelMode.DELETE_STATE);
    JobSuccession succession = uploadCopy();
    assertThat(succession.runUntilPlanned().losses()).isEmpty();
    succession.successor.assertConverges();
  }

  private void expireOldWindow() {
    EventProducer producer = job.simulation.getProducer();
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < 4 * BLOCK_SIZE; index++) {
        producer.produceEvent(
            index % 2,
            List.of(producer.getEventKey(0, "new-" + index)),
            false,
            OLD_MILLIS + 60 * MINUTE_MILLIS);
      }
      job.simulation.runUntil(
          "the window expires",
          () -> job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS) > OLD_MILLIS);
      job.simulation.runFor(3 * SECOND);
    }
    new BackupOperator(job.simulation).backUpJob();
  }

  private String corruptSegment() {
    String name =
        Collections.max(
                target.list("copy/backups/"),
                Comparator.comparingLong(ObjectStore.ObjectSummary::sizeBytes))
            .name();
    byte[] content = target.get(name).orElseThrow().content().clone();
    content[0] ^= 1;
    target.put(name, content);
    return name;
  }

  private long measureCopy() {
    return target.list("copy/backups/").stream()
        .mapToLong(ObjectStore.ObjectSummary::sizeBytes)
        .sum();
  }

  private void produceSavedEvents() {
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.produceColdEvents(0, 3 * BLOCK_SIZE + 1);
    job.simulation.runFor(3 * SECOND);
  }

  private CopyWriter.Result copyJob() {
    new BackupOperator(job.simulation).backUpJob();
    return createWriter(false).tryCopy(job.simulation.getContext().getWallMillis());
  }

  private CopyWriter createWriter(boolean verifiesAll) {
    CopyWriter.Cluster cluster =
        new CopyWriter.Cluster() {
          @Override
          public JobDescription describeJob() {
            return JobDescription.describeJob(
                JobSuccession.getState(job).findJob(job.simulation.getTopology().id()));
          }

          @Override
          public Map<Integer, StoredSchema> listSchemas() {
            throw new AssertionError("a job that reads JSON has no schemas");
          }

          @Override
          public Optional<byte[]> getBackupObject(TaskId task, String object) {
            beforeRead.accept(task, object);
            return job.simulation
                .getBucket()
                .findObject(job.simulation.getTopology().getBackupPrefix(task) + object)
                .map(ObjectStore.StoredObject::content);
          }
        };
    return new CopyWriter(
        cluster,
        target,
        (tasks, function) -> tasks.stream().map(function).toList(),
        verifiesAll,
        maxObjectBytes);
  }

  /** Deletes the job and all input that {@code copy} does not need, and starts from the target. */
  private ScriptedJob startExactly(CopyWriter.Result copy) {
    JobSuccession.cancelJob(job, CancelMode.DELETE_STATE);
    List<InputLog> logs = job.simulation.getKafka().getInputLogs();
    for (int partition = 0; partition < logs.size(); partition++) {
      logs.get(partition).deleteRecordsBefore(copy.neededOffsets().get(partition));
    }
    JobSuccession succession = uploadCopy();
    assertThat(succession.runUntilPlanned().losses()).isEmpty();
    return succession.successor;
  }

  private JobSuccession uploadCopy() {
    CopyIndex index =
        CopyIndex.decodeIndex(target.get(CopyIndex.OBJECT_NAME).orElseThrow().content());
    JobSuccession succession = new JobSuccession(job, false, List.of(), index.description());
    succession.submitJob();
    JobTopology topology = succession.successor.simulation.getTopology();
    BaseUploader uploader = new BaseUploader(succession.successor);
    for (TaskId task : topology.listTasks()) {
      if (task.kind() != TaskKind.SINK) {
        CopyReader.Base base =
            new CopyReader(target, index, topology)
                .readBase(task, (name, content) -> uploader.putObject(task, name, content));
        uploader.putBase(task, base.id(), base.content());
      }
    }
    return succession;
  }
}
