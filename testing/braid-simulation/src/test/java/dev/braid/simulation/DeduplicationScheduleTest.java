package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.coordinator.DerivedSubmission;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.kafka.ResultLogs;
import dev.braid.state.store.StoreSettings;
import java.nio.charset.StandardCharsets;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule R17. */
class DeduplicationScheduleTest {
  private static final String ID = "payment";
  private static final long RETENTION_MILLIS = 2000;

  private DeduplicationJob ids;
  private ScriptedJob job;

  // The tasks of ID.
  private TaskId owner;
  private TaskId sink;

  @Test
  void hotIdIsWrittenOnce() {
    startJob(options -> {});
    for (int index = 0; index < 200; index++) {
      ids.produceCopy(ID, index % 2);
      job.simulation.runFor(MILLISECOND);
    }
    assertConverges(1);
    assertThat(job.getMetric(owner, TaskMetric.SPLIT_ROWS))
        .as("a partial task would keep the record for good")
        .isZero();
  }

  @Test
  void replayThatChoosesAnotherCopyWritesNothing() {
    startJob(options -> options.checkpointIntervalNanos = 1000 * SECOND);
    for (int index = 0; index < 20; index++) {
      ids.produceCopy(ID, index % 2);
      job.simulation.runFor(50 * MILLISECOND);
    }
    job.restartTasks(owner, sink);
    assertConverges(1);
  }

  @Test
  void copyThatArrivesBetweenTheCommitAndItsConfirmationIsNotWritten() {
    startJob(options -> options.sinkEditor = plan -> plan.withCommitInterval(3000));
    ids.produceCopy(ID, 0);
    job.simulation.runUntil("the id is written", () -> job.countPath("id written") == 1);
    // A status reports the position after the record meanwhile.
    job.simulation.runFor(1500 * MILLISECOND);
    ids.produceCopy(ID, 1);
    job.simulation.runFor(200 * MILLISECOND);
    job.restartTasks(sink);
    job.simulation.runFor(8 * SECOND);
    assertConverges(1);
  }

  @Test
  void idOutlivesItsRetentionWhileACopyWaitsInAnotherPartition() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.faults.restartTask(TaskId.ofSource(1), 20 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    ids.produceCopy(ID, 1);
    job.simulation.runFor(25 * SECOND);
    assertConverges(1);
  }

  @Test
  void idOutlivesItsRetentionWhileACopyWaitsForTheSink() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.faults.restartTask(sink, 20 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    ids.produceCopy(ID, 1);
    job.simulation.runFor(25 * SECOND);
    assertConverges(1);
  }

  /** The checker tolerates the clock's error, so the test counts the records itself. */
  @Test
  void idIsRetainedAfterABackwardStepOfTheOwnersClock() {
    startJob(options -> options.store = new StoreSettings(4096, 2048, 128, 100 * MILLISECOND));
    for (int index = 0; index < 60; index++) {
      ids.produceCopy("id-" + index, index % 2);
      job.simulation.runFor(100 * MILLISECOND);
    }
    job.simulation
        .getCluster()
        .getProcess(job.getMachine(owner))
        .getClock()
        .shiftWallClock(-60_000);

    // Each id has a copy 1,500 ms later, and their number causes compactions.
    for (int index = 0; index < 1000; index++) {
      ids.produceCopy("later-" + index, 0);
      ids.produceCopy("later-" + Math.max(0, index - 150), 1);
      job.simulation.runFor(10 * MILLISECOND);
    }

    assertConverges(1060);
    assertThat(job.countPath("id written again after its retention")).isZero();
  }

  /** An owner restores a scan of spilled rows, and spills further copies, in one of these seeds. */
  @ParameterizedTest
  @ValueSource(longs = {700_000_356, 700_007_914, 700_012_788})
  void endOfARestoredScanConfirmsNoLaterCopy(long seed) {
    assertThat(SeedRun.runSeed(seed).violation()).isNull();
  }

  @Test
  void recordThatIsTooLargeIsWrittenOnceTheLimitIsRaised() {
    startJob(options -> {});
    job.simulation.getKafka().setSizeLimit((keyLength, valueLength) -> OptionalInt.of(valueLength));
    ids.produceCopy(ID, 0);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.countPath("id written")).isZero();

    job.simulation.getKafka().setSizeLimit(RecordSizeLimit.NONE);
    assertConverges(1);
  }

  @Test
  void lossOfConfirmedRecordsStopsTheOwner() {
    startJob(options -> {});
    ids.produceCopy(ID, 0);
    assertConverges(1);
    job.simulation.runFor(3 * SECOND);
    job.simulation
        .getCheckers()
        .getTaskFailure()
        .permitFailures(task -> task.kind() == TaskKind.AGGREGATE);
    ResultLogs logs = job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), sink);
    logs.electLeader(0, logs.getEndOffset(0));

    job.simulation.runUntil("the owner stops", () -> job.getState(owner) == TaskState.FAILED);
    assertThat(job.simulation.getCheckers().getTaskFailure().getPermittedFailures().get(0).cause())
        .contains("has lost confirmed records");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stateIsFreedAfterTheRetention(boolean spillsRows) {
    startJob(options -> options.spillRowCount = spillsRows ? 4 : 1000);
    job.faults.restartTask(sink, spillsRows ? 3 * SECOND : 0);
    for (int index = 0; index < 600; index++) {
      ids.produceCopy("id-" + index % 300, index % 2);
      job.simulation.runFor(3 * MILLISECOND);
    }
    assertConverges(300);
    long usedBytes = job.getMetric(owner, TaskMetric.STATE_BYTES);

    job.simulation.runFor(20 * SECOND);
    assertThat(usedBytes).isPositive();
    assertThat(job.getMetric(owner, TaskMetric.STATE_BYTES)).isZero();
    ids.produceCopy("id-7", 0);
    assertConverges(300);
    assertThat(job.countPath("id written again after its retention")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4 << 10, 16 << 10, 64 << 10})
  void stateOfABacklogBeyondMemoryIsFreedWithoutFurtherInput(int memoryBytes) {
    startJob(
        options -> {
          options.spillRowCount = 4;
          options.store = new StoreSettings(memoryBytes, 2048, 128, 100 * MILLISECOND);
        });
    job.faults.restartTask(sink, 5 * SECOND);
    for (int index = 0; index < 3000; index++) {
      ids.produceCopy("id-" + index % 1500, index % 2);
      job.simulation.runFor(MILLISECOND);
    }
    assertConverges(1500);

    job.simulation.runFor(30 * SECOND);
    assertThat(job.getMetric(owner, TaskMetric.STATE_BYTES)).isZero();
  }

  @Test
  void stateIsNeitherDividedNorInherited() {
    startJob(options -> {});

    assertThatThrownBy(() -> new RescaleScript(job).beginRescale(4))
        .hasMessageContaining("has DISTINCT ON");
    assertThatThrownBy(
            () -> DerivedSubmission.matchPlan(job.simulation.getTopology(), ids.getPlan()))
        .hasMessageContaining("fits only its own result topics");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void randomFaultsKeepTheRule(int index) {
    assertThat(SeedRun.runSeed(SeedRun.FIRST_DEDUPLICATION_SEED + index).violation()).isNull();
  }

  private void startJob(Consumer<ScriptedJob.Options> configuration) {
    job =
        new ScriptedJob(
            options -> {
              configuration.accept(options);
              options.beforeSubmission =
                  simulation -> ids = new DeduplicationJob(simulation, RETENTION_MILLIS);
              options.planEditor =
                  plan -> new JobPlan(ids.getPlan().source(), ids.getPlan().views(), plan.sinks());
            });
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    owner = router.getOwner(0, ID.getBytes(StandardCharsets.UTF_8));
    sink = router.getSinkTask(0, ID.getBytes(StandardCharsets.UTF_8));
  }

  private void assertConverges(int idCount) {
    assertThat(ids.runUntilConverged()).as("converged without a failed task").isTrue();
    assertThat(job.countPath("id written")).isEqualTo(idCount);
  }
}
