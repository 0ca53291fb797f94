package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.kafka.SimulatedRegistry;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.state.object.ObjectStore;
import dev.braid.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Avro input, with a {@link SimulatedRegistry} that changes each schema once it is stored. */
class AvroScheduleTest {
  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.beforeSubmission = Simulation::useAvro;
            options.checkpointIntervalNanos = 1000 * SECOND;
          });
  private final SimulatedRegistry registry = job.simulation.getCluster().getRegistry();
  private final SimulatedBucket bucket = job.simulation.getBucket();

  @Test
  void replayAndBackfillNeedNoRegistry() {
    produceAllSchemas();
    registry.setAvailable(false);

    job.faults.crashCluster();
    job.produceKeyEvents(BLOCK_SIZE);
    job.assertConverges();
    job.restartTasks(job.owner, job.partials.get(0));
    job.assertConverges();
  }

  @Test
  void recordWaitsForItsSchemaAndIsNotRejected() {
    job.simulation.getCheckers().getScope().removeBound();
    job.produceKeyEvents(3);
    job.assertConverges();
    registry.setAvailable(false);

    job.produceKeyEvents(30);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version())
        .as("the records of the first schema")
        .isEqualTo(13);

    registry.setAvailable(true);
    job.assertConverges();
  }

  /** A held source leaves the recovery to its replay task. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recordThatWaitsForItsSchemaDelaysNoRecovery(boolean isSourceHeld) {
    job.simulation.getCheckers().getScope().removeBound();
    job.produceKeyEvents(3);
    job.assertConverges();
    registry.setAvailable(false);
    job.produceKeyEvents(30);
    job.simulation.runFor(3 * SECOND);

    // Its worker's memory of the lookup is lost, so the next epoch starts a new one.
    job.faults.crashNode(job.getMachine(SOURCE), /* isSilent= */ false);
    job.runUntilEpoch(SOURCE, 2);
    if (isSourceHeld) {
      job.simulation.runUntil(
          "the source loads", () -> job.getState(SOURCE) == TaskState.CATCHING_UP);
      job.faults.restartTask(SOURCE, 30 * SECOND);
    }
    job.restartTasks(job.owner, job.partials.get(0), job.partials.get(1));
    job.simulation.runFor(5 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(13);
    registry.setAvailable(true);
    job.assertConverges();
  }

  /** Earlier epochs have passed the record, so the head must stay above it. */
  @Test
  void recordWhoseStoredSchemaIsUnreadableLowersNoHead() {
    produceAllSchemas();
    job.simulation.getCheckers().getScope().removeBound();
    var reads =
        bucket
            .getService()
            .getInterceptor()
            .holdItems(request -> request.target().contains("/schemas/"));
    job.faults.crashCluster();
    job.faults.healCluster();
    job.simulation.runFor(20 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.CATCHING_UP);
    reads.releaseItems();
    job.assertConverges();
  }

  @Test
  void reusedIdStopsTheSourceBeforeItsRecord() {
    produceAllSchemas();
    job.simulation.getCheckers().getScope().removeBound();
    job.simulation.getCheckers().getTaskFailure().permitFailures(SOURCE::equals);
    job.simulation.runFor(8 * SECOND);

    registry.reuseIds();
    job.produceKeyEvents(BLOCK_SIZE);
    job.simulation.runUntil("the source stops", () -> job.getState(SOURCE) == TaskState.FAILED);

    assertThat(job.simulation.getCheckers().getTaskFailure().getPermittedFailures().get(0).cause())
        .contains("offset " + 5 * BLOCK_SIZE, "another schema than the job has stored");
    job.restartTasks(job.owner);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(5 * BLOCK_SIZE);
  }

  @Test
  void idThatIsReusedJustAfterACheckStopsTheSourceBeforeItsRecord() {
    produceAllSchemas();
    job.simulation.getCheckers().getScope().removeBound();
    job.simulation.getCheckers().getTaskFailure().permitFailures(SOURCE::equals);

    registry.reuseIds();
    job.produceKeyEvents(BLOCK_SIZE);

    job.simulation.runUntil("the source stops", () -> job.getState(SOURCE) == TaskState.FAILED);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(5 * BLOCK_SIZE);
  }

  @Test
  void idThatIsReusedWhileTheRegistryIsUnreachableStopsTheSourceBeforeItsRecord() {
    produceAllSchemas();
    job.simulation.getCheckers().getScope().removeBound();
    job.simulation.getCheckers().getTaskFailure().permitFailures(SOURCE::equals);

    registry.setAvailable(false);
    registry.reuseIds();
    job.produceKeyEvents(BLOCK_SIZE);

    ExpectedFailure.expectFailure(
        "A schema id that is reused while the registry is unreachable is misread",
        "but its source rejected 8",
        () -> job.simulation.runFor(10 * SECOND));
  }

  @Test
  void schemaThatAnotherWorkerHasStoredEarlierIsUsedDuringAnOutageOfTheStore() {
    job.simulation.getCheckers().getScope().removeBound();
    assertThat(job.getMachine(SOURCE)).isNotEqualTo(job.getMachine(TaskId.ofSource(1)));
    job.produceColdEvents(1, 5 * BLOCK_SIZE);
    job.assertConverges();
    job.simulation.runFor(31 * SECOND);
    bucket.getService().getInterceptor().holdItems(request -> true);

    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);

    assertThat(job.getMetric(SOURCE, TaskMetric.POSITION)).isEqualTo(1);
  }

  @Test
  void schemaThatAnotherWorkerHasStoredIsUsedDuringAnOutageOfTheStore() {
    job.simulation.getCheckers().getScope().removeBound();
    assertThat(job.getMachine(SOURCE)).isNotEqualTo(job.getMachine(TaskId.ofSource(1)));
    job.produceColdEvents(1, 5 * BLOCK_SIZE);
    job.assertConverges();
    bucket.getService().getInterceptor().holdItems(request -> true);

    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);

    long position = job.getMetric(SOURCE, TaskMetric.POSITION);
    ExpectedFailure.expectFailure(
        "A new Avro schema waits for the object store",
        "but was: 0L",
        () -> assertThat(position).isEqualTo(1));
  }

  @Test
  void sourceThatLosesTheRaceUsesTheStoredSchema() {
    job.simulation.getCheckers().getScope().removeBound();
    assertThat(job.getMachine(SOURCE)).isNotEqualTo(job.getMachine(TaskId.ofSource(1)));
    var firstWrite =
        bucket
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.operation().equals("compareAndSwap")
                        && request.target().endsWith("/schemas/1"));
    registry.setWrong(true);
    job.produceKeyEvents(1);
    job.runUntilHeld(firstWrite);
    firstWrite.stopMatching();
    registry.setWrong(false);
    job.produceColdEvents(1, 1);
    job.simulation.runUntil(
        "the other source has stored it", () -> !listSchemaObjects("jobs/").isEmpty());

    firstWrite.releaseItems();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(strings = {"jobs/", "backups/"})
  void eitherCopyOfTheSchemasRestoresTheOther(String lostPrefix) {
    produceAllSchemas();
    listSchemaObjects(lostPrefix).forEach(bucket::deleteObject);
    job.faults.crashCluster();
    job.assertConverges();

    listSchemaObjects(lostPrefix.equals("jobs/") ? "backups/" : "jobs/")
        .forEach(bucket::corruptObject);
    job.faults.crashCluster();
    job.assertConverges();
  }

  @Test
  void schemaWithoutAnIntactCopyIsNotTakenFromTheRegistry() {
    produceAllSchemas();
    job.simulation.getCheckers().getScope().removeBound();
    String name = listSchemaObjects("backups/").get(0);
    byte[] content = bucket.findObject(name).orElseThrow().content().clone();
    bucket.corruptObject(name);
    bucket.corruptObject(name.replace("backups/", "jobs/"));
    byte[] damaged = bucket.findObject(name).orElseThrow().content();
    job.faults.crashCluster();
    job.faults.healCluster();
    job.simulation.runFor(20 * SECOND);
    assertThat(bucket.findObject(name).orElseThrow().content()).isEqualTo(damaged);

    bucket.putObject(name, content);
    job.assertConverges();
  }

  @Test
  void successorKeepsTheSchemasOfADeletedOriginal() {
    produceAllSchemas();
    ScriptedJob successor = JobSuccession.startExactly(job);
    JobSuccession.cancelJob(job, CancelMode.DELETE_STATE);
    successor.produceKeyEvents(5 * BLOCK_SIZE);
    successor.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void randomFaultsKeepThePromises(int index) {
    assertThat(SeedRun.runSeed(SeedRun.FIRST_AVRO_SEED + index).violation()).isNull();
  }

  private void produceAllSchemas() {
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.produceColdEvents(1, 5 * BLOCK_SIZE);
    job.assertConverges();
    assertThat(listSchemaObjects("jobs/")).hasSize(3);
  }

  private List<String> listSchemaObjects(String prefix) {
    return bucket
        .listObjects(prefix + job.simulation.getTopology().uniqueName() + "/schemas/")
        .stream()
        .map(ObjectStore.ObjectSummary::name)
        .toList();
  }
}
