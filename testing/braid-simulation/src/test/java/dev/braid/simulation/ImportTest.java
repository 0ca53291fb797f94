package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.aggregate.OwnedRowLayout;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.ImportedRow;
import dev.braid.core.record.ImportedRowParser;
import dev.braid.core.record.KeyCodec;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.transfer.ImportedBase;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.format.EntryCursor;
import dev.braid.state.format.SortedRunWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that start from the totals of a former system, whose input Kafka has deleted. */
class ImportTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 1440 * MINUTE_MILLIS;

  private ScriptedJob job;
  private List<Long> offsets;

  @Test
  void hotKeyContinuesFromItsTotalInTheMiddleOfABlock() {
    submitImport(options -> {});
    uploadOwners();
    job.runWithLoad(3 * SECOND, 50 * MILLISECOND);
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.assertConverges();
    assertThat(job.getMetric(job.owner, TaskMetric.SPLIT_ROWS)).isPositive();
    job.faults.crashCluster();
    job.produceKeyEvents(BLOCK_SIZE);
    job.assertConverges();
  }

  @Test
  void nothingIsPublishedUntilEveryOwnerHasItsRows() {
    submitImport(options -> {});
    uploadOwner(job.owner);
    job.produceKeyEvents(BLOCK_SIZE);
    job.faults.crashCluster();
    job.faults.healCluster();
    job.simulation.runFor(10 * SECOND);
    assertThat(job.simulation.getTopology().awaitsStart()).isTrue();
    job.assertKeyStaysUnavailable(SECOND);
    uploadOwners();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 6})
  void startSurvivesACrashOfAllNodesWhileAnOwnerCopiesItsBase(int requestCount) {
    submitImport(options -> {});
    String prefix = job.simulation.getTopology().getStoragePrefix(job.owner);
    AtomicInteger remainingCount = new AtomicInteger(requestCount);
    var requests =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.target().startsWith(prefix) && remainingCount.getAndDecrement() == 0);
    listOwners().forEach(this::uploadOwner);
    job.runUntilHeld(requests);
    job.faults.crashCluster();
    job.faults.healCluster();
    runUntilStarted();
    job.assertConverges();
    requests.releaseItems();
    job.restartTasks(job.owner);
    job.assertConverges();
  }

  @Test
  void waitingJobCanBeCancelledAndResumed() {
    submitImport(options -> {});
    uploadOwner(job.owner);
    job.simulation.runFor(2 * SECOND);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    JobSuccession.<JobTopology>runOperation(
        job,
        (coordinator, callback) ->
            coordinator.getCommands().resumeJob(job.simulation.getTopology(), callback));
    uploadOwners();
    job.assertConverges();
  }

  @Test
  void importIsTheFirstBackup() {
    submitImport(options -> {});
    uploadOwners();
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.assertConverges();
    job.faults.crashCluster();
    job.copyObjects(job.owner).keySet().forEach(job.simulation.getBucket()::deleteObject);
    job.assertConverges();
  }

  @Test
  void repairRebuildsAPartialTaskButNoOwnerOfImportedRows() {
    submitImport(options -> {});
    uploadOwners();
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.assertConverges();

    Damage.loseStateAndBackup(job.simulation, job.partials.get(0), /* deletesObjects= */ false);
    RepairOutcomes.assertRepaired(job);
    Damage.loseStateAndBackup(job.simulation, job.owner, /* deletesObjects= */ false);

    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.STATE_LOST);
    assertThat(job.simulation.getTopology().repairs().countRebuilds(job.owner)).isZero();
  }

  @Test
  void sinkThatIsAddedLaterGetsTheImportedRows() {
    submitImport(options -> options.startsWithoutSink = true);
    uploadOwners();
    job.runWithLoad(SECOND);
    job.simulation.runUntil("the sink is added", job.addSink());
    job.assertConverges();
  }

  @Test
  void importedWindowIsWrittenAndThenExpires() {
    submitImport(
        options -> {
          options.window = new WindowShape(MINUTE_MILLIS, 1, 10 * MINUTE_MILLIS);
          options.windowStartMillis = OLD_MILLIS;
        });
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < 4 * BLOCK_SIZE; index++) {
      producer.produceEvent(
          index % 2,
          List.of(producer.getEventKey(0, "new-" + index)),
          false,
          OLD_MILLIS + 60 * MINUTE_MILLIS);
    }
    uploadOwners();
    job.simulation.runUntil(
        "the window expires",
        () -> job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS) > OLD_MILLIS);
    job.assertConverges();
    KeyHistory window = producer.getWindowKey(job.key, OLD_MILLIS);
    assertThat(job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, window))
        .isEqualTo(job.key.getEvents().size());
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isZero();
  }

  @Test
  void startIsRefusedIfKafkaDeletesUncountedInputDuringTheUpload() {
    submitImport(options -> {});
    job.getInputLog().deleteRecordsBefore(offsets.get(0) + 1);
    listOwners().forEach(this::uploadOwner);
    job.simulation.runUntil(
        "the start is planned", () -> getOrigin().state() != JobOrigin.State.COPYING);
    assertThat(getOrigin().state()).isEqualTo(JobOrigin.State.REFUSED);
    assertThat(getOrigin().losses()).extracting(StartLoss::fromOffset).containsOnly(offsets.get(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void startFromAnOwnerWithoutStateNamesTheImportedRows(int intermediateJobCount) {
    submitImport(options -> {});
    uploadOwners();
    job.assertConverges();
    for (int index = 0; index < intermediateJobCount; index++) {
      job = JobSuccession.startExactly(job);
      job.assertConverges();
    }
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    JobTopology topology = job.simulation.getTopology();
    for (String prefix :
        List.of(topology.getStoragePrefix(job.owner), topology.getBackupPrefix(job.owner))) {
      var bucket = job.simulation.getBucket();
      bucket.listObjects(prefix).forEach(object -> bucket.deleteObject(object.name()));
    }

    ScriptedJob successor = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(successor))
        .containsExactly(
            StartLoss.ofRange(
                Diagnosis.Kind.STATE_LOST, TaskId.ofSource(0), 0, 0, List.of(job.owner)));
  }

  private void submitImport(Consumer<ScriptedJob.Options> configuration) {
    ScriptedJob former = new ScriptedJob(configuration);
    JobSuccession.cancelJob(former, CancelMode.DELETE_STATE);
    produceEvents(former, 101);
    List<InputLog> logs = former.simulation.getKafka().getInputLogs();
    offsets = logs.stream().map(InputLog::getEndOffset).toList();
    logs.forEach(log -> log.deleteRecordsBefore(log.getEndOffset()));
    produceEvents(former, 30);
    job = new ScriptedJob(former, former.simulation.createSuccessor("imported"));
    JobSubmission empty = job.simulation.createSubmission(former.simulation.getTopology().plan());
    JobSubmission submission =
        new JobSubmission(
            empty.name(),
            empty.plan(),
            empty.parallelism(),
            empty.hotKeyPolicy(),
            empty.input().withStartOffsets(offsets),
            empty.results(),
            JobOrigin.ofImport(List.of(0)),
            null);
    JobSuccession.<JobTopology>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().submitJob(submission, callback));
    job.simulation.startObserving();
  }

  private static void produceEvents(ScriptedJob job, int roundCount) {
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < roundCount; index++) {
      producer.produceEvent(0, List.of(job.key), false, OLD_MILLIS);
      producer.produceEvent(
          1, List.of(producer.getEventKey(0, "k" + index % 70)), false, OLD_MILLIS);
    }
  }

  private void uploadOwners() {
    listOwners().forEach(this::uploadOwner);
    runUntilStarted();
  }

  private void runUntilStarted() {
    job.simulation.runUntil("the job starts", () -> !job.simulation.getTopology().awaitsStart());
  }

  private List<TaskId> listOwners() {
    return job.simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == TaskKind.AGGREGATE)
        .toList();
  }

  private JobOrigin getOrigin() {
    return JobSuccession.getState(job).findJob("imported").getTopology().origin();
  }

  private void uploadOwner(TaskId owner) {
    JobTopology topology = job.simulation.getTopology();
    BaseUploader uploader = new BaseUploader(job);
    ImportedBase base =
        new ImportedBase(
            topology, owner, 128, (name, content) -> uploader.putObject(owner, name, content));
    job.simulation.getProducer().getKeys().stream()
        .filter(key -> new KeyRouter(topology).getOwner(0, key.encodeKey()).equals(owner))
        .filter(key -> !selectImportedEvents(key).isEmpty())
        .map(this::encodeRow)
        .sorted(Comparator.comparingLong(EntryCursor::hashKey))
        .forEachOrdered(entry -> base.addEntry(entry.hashKey(), entry));
    uploader.putBase(owner, SortedRunWriter.BASE_ID, base.finishCheckpoint());
  }

  private BitSet selectImportedEvents(KeyHistory key) {
    return key.selectEvents(
        event -> event.getOffset() >= 0 && event.getOffset() < offsets.get(event.getPartition()));
  }

  /** See {@link IdentityJob} for the sums. */
  private EntryCursor encodeRow(KeyHistory key) {
    JobPlan plan = job.simulation.getTopology().plan();
    ViewPlan view = plan.views().get(0);
    BitSet events = selectImportedEvents(key);
    long[] sums = new long[view.layout().sumCount()];
    events.stream().forEach(index -> sums[index / 31] += 1L << (2 * (index % 31)));
    List<String> values = new ArrayList<>(new KeyCodec(view).decodeKey(key.encodeKey()));
    values.add(Integer.toString(events.cardinality()));
    Arrays.stream(sums).mapToObj(Long::toString).forEach(values::add);
    ImportedRow row =
        new ImportedRowParser(view, plan.source()).parseRow(values.toArray(String[]::new), false);
    ByteWriter entry = new ByteWriter();
    SortedRunWriter.encodeEntry(
        OwnedRowLayout.of(plan, 0), row.key(), row.words(), row.blobs(), entry);
    EntryCursor cursor = new EntryCursor(entry.getArray(), 0, entry.size());
    cursor.advanceEntry();
    return cursor;
  }
}
