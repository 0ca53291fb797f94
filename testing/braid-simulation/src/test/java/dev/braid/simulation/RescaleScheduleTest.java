package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.OperationException;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.state.RowPage;
import dev.braid.state.object.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** R16: the steps of a rescale, with faults and other operations between them. */
class RescaleScheduleTest {
  private ScriptedJob job;
  private RescaleScript script;

  @Test
  void keysPauseBrieflyAndNeverAllAtOnce() {
    startJob(options -> options.aggregateCount = 4);
    List<KeyHistory> keys = List.copyOf(job.simulation.getProducer().getKeys());
    Map<KeyHistory, Long> answerNanosByKey = new HashMap<>();
    keys.forEach(key -> answerNanosByKey.put(key, job.getNanos()));

    script.beginRescale(16);
    while (!script.isComplete()) {
      List<KeyHistory> answeredKeys = new ArrayList<>();
      job.simulation
          .getClient()
          .sendRead(
              job.getLoop(ScriptedJob.SOURCE),
              keys,
              0,
              20 * MILLISECOND,
              read -> {
                if (read.result().status() == ReadResult.Status.OK) {
                  answeredKeys.add(read.key());
                  answerNanosByKey.put(read.key(), job.getNanos());
                }
              });
      job.runWithLoad(110 * MILLISECOND, 110 * MILLISECOND);
      assertThat(answeredKeys.size()).isGreaterThan(keys.size() / 2);
      assertThat(answerNanosByKey.values())
          .allMatch(nanos -> job.getNanos() - nanos < 500 * MILLISECOND);
    }

    job.assertConverges();
    assertThat(job.simulation.getCheckers().getNeverWrong().countSplitKeys()).isPositive();
  }

  /** The checker is not told of this restart. A source's would coincide with the rescale's own. */
  @ParameterizedTest
  @EnumSource(names = {"PARTIAL", "AGGREGATE", "SINK"})
  void furtherRestartDuringARescaleViolatesLocalRecovery(TaskKind kind) {
    startJob(options -> {});
    TaskId task = new TaskId(kind, 0, 0);
    int jobId = job.simulation.getTopology().id();
    script.beginRescale(4);

    job.getLoop(task).callHost(host -> host.restartTask(jobId, task, 0));

    assertThatThrownBy(script::runWithLoadUntilComplete)
        .hasMessageStartingWith("LocalRecoveryChecker");
  }

  @Test
  void childrenKeepOnlyTheirOwnKeysAndTheParentsAreDeleted() {
    startJob(options -> {});
    job.produceEvents(3_000, 1);
    job.assertConverges();
    new BackupOperator(job.simulation).backUpJob();
    JobTopology parents = job.simulation.getTopology();
    long parentBytes = sumStateBytes();

    script.beginRescale(8);
    script.runWithLoadUntilComplete();
    job.assertConverges();

    assertThat(sumStateBytes()).isBetween(parentBytes / 2, 2 * parentBytes);
    assertThat(listOwners(parents).flatMap(parent -> listObjects(parents, parent))).isEmpty();
    job.faults.crashCluster();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15})
  void anyNodeMayDieAfterAnyWrite(int writeCount) {
    for (boolean isCoordinator : List.of(false, true)) {
      startJob(options -> {});
      script.beginRescale(4);
      long version = JobSuccession.getState(job).getVersion() + writeCount;
      job.produceKeyEvents(40);
      job.simulation.runUntil(
          "the write is stored",
          () -> JobSuccession.getState(job).getVersion() >= version || script.isComplete());

      job.faults.crashNode(
          isCoordinator
              ? job.simulation.getCluster().listCoordinatorMachines().get(0)
              : job.getMachine(job.owner),
          /* isSilent= */ writeCount % 2 == 0);

      script.runWithLoadUntilComplete();
      job.assertConverges();
    }
  }

  @Test
  void workerThatMissesTheSplitGetsNoAnswerForAnotherChildsKeys() {
    startJob(options -> {});
    JobTopology parents = job.simulation.getTopology();
    script.beginRescale(4);
    script.runWithLoadUntilComplete();
    job.assertConverges();
    WorkerLoop loop = job.getLoop(job.owner);
    TaskId firstChild = new TaskId(TaskKind.AGGREGATE, 0, 0);
    List<Optional<PageResult>> pages = new ArrayList<>();

    loop.callHost(
        host ->
            host.readPage(
                new PageRequest(parents, firstChild, RowPage.START, 1_000, SECOND), pages::add));
    job.simulation.runUntil("the read ends", () -> !pages.isEmpty());

    assertThat(pages.get(0)).isEmpty();
  }

  @Test
  void exportsOfParentsAndOfChildrenHaveEachKeyOnce() {
    startJob(options -> {});
    var writes = holdChildWrites();
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    script.beginRescale(4);
    script.runWithLoadUntil(
        "a parent is split", () -> script.getRescale().countSplitParents() == 1);
    job.simulation.runFor(SECOND);

    for (TaskId owner : listOwners(job.simulation.getTopology()).toList()) {
      ExportClient export = new ExportClient(job.simulation, owner);
      export.requestPage();
      export.runUntilPassEnds();
    }

    writes.releaseItems();
    listings.releaseItems();
    job.assertConverges();
  }

  @Test
  void delayedReadOfAnotherChildsKeyIsNotAbsent() {
    startJob(options -> {});
    script.beginRescale(4);
    List<TaskId> parents =
        List.of(new TaskId(TaskKind.AGGREGATE, 0, 0), new TaskId(TaskKind.AGGREGATE, 0, 1));
    var queries = job.holdPackets(MessageType.READ_QUERY, parents);
    var childQueries =
        job.holdPackets(
            MessageType.READ_QUERY,
            List.of(new TaskId(TaskKind.AGGREGATE, 0, 2), new TaskId(TaskKind.AGGREGATE, 0, 3)));
    var reads = job.simulation.getClient();
    reads.disableRandomReads();
    reads.disableRecoveryReads();
    List<KeyHistory> keys = List.copyOf(job.simulation.getProducer().getKeys());
    List<Boolean> answers = new ArrayList<>();
    for (var worker : job.simulation.getCluster().listWorkers()) {
      reads.sendRead(
          worker.getLoops().get(0),
          keys,
          0,
          50 * SECOND,
          read -> answers.add(read.result().status() == ReadResult.Status.OK));
    }
    script.runWithLoadUntilComplete();

    queries.releaseItems();
    job.runWithLoad(SECOND);
    childQueries.releaseItems();
    job.runWithLoad(SECOND);

    assertThat(answers).hasSize(8 * keys.size()).containsOnly(true);
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void childRestoresTheParentsBackupWithoutItsEarlierInput(boolean deletesObjects) {
    startJob(options -> {});
    job.runUntilInputIsDeleted();
    JobTopology parents = job.simulation.getTopology();
    var writes = holdChildWrites();
    script.beginRescale(4);
    script.runWithLoadUntil("the parent is split", () -> script.getRescale().isSplit(job.owner));

    for (ObjectStore.ObjectSummary object :
        job.simulation.getBucket().listObjects(parents.getStoragePrefix(job.owner))) {
      job.simulation.getCheckers().getTaskFailure().recordDestroyedObject(object.name());
      if (deletesObjects) {
        job.simulation.getBucket().deleteObject(object.name());
      } else {
        job.simulation.getBucket().corruptObject(object.name());
      }
    }
    job.simulation.runFor(100 * MILLISECOND);
    job.restartTasks(job.owner, new TaskId(TaskKind.AGGREGATE, 0, job.owner.index() + 2));
    job.runWithLoad(SECOND);
    writes.releaseItems();

    script.runWithLoadUntilComplete();
    job.assertConverges();
  }

  @Test
  void parentsStayUntilEveryChildHasABackupOfItsOwn() {
    startJob(options -> {});
    job.runUntilInputIsDeleted();
    JobTopology parents = job.simulation.getTopology();
    var backups =
        holdRequests(
            request ->
                request.startsWith("backups/")
                    && request.contains("-3-of-4/")
                    && request.endsWith(".checkpoint"));
    script.beginRescale(4);
    job.runWithLoad(20 * SECOND);

    assertThat(script.isComplete()).isFalse();
    assertThat(script.getRescale().countSplitParents()).isEqualTo(2);
    assertThat(script.getRescale().areChildrenIndependent()).isFalse();
    assertThat(listOwners(parents))
        .allMatch(parent -> listObjects(parents, parent).findAny().isPresent());
    backups.releaseItems();
    script.runWithLoadUntilComplete();
    job.assertConverges();
  }

  @Test
  void parentKeepsItsKeysWhileAChildCannotPreloadIt() {
    startJob(options -> {});
    JobTopology parents = job.simulation.getTopology();
    int epoch = job.getEpoch(job.owner);
    var listings = job.holdStoreRequests(job.owner, "list", "");
    script.beginRescale(4);
    job.runWithLoad(15 * SECOND);

    assertThat(script.getRescale().countSplitParents()).isEqualTo(1);
    assertThat(script.getStoredTopology().getStoragePrefix(job.owner))
        .isEqualTo(parents.getStoragePrefix(job.owner));
    assertThat(job.getEpoch(job.owner)).isEqualTo(epoch);
    job.readUntilKeyIsCurrent();
    job.simulation.runUntil(
        "the source's buffer is empty",
        () -> job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES) == 0);
    listings.releaseItems();
    script.runWithLoadUntilComplete();
    job.assertConverges();
  }

  @Test
  void waitingChildrenListTheirParentRarely() {
    startJob(options -> options.checkpointIntervalNanos = 30 * SECOND);
    job.faults.restartTask(job.partials.get(0), 60 * SECOND);
    script.beginRescale(8);
    job.simulation.runFor(5 * SECOND);
    int listingCount = job.listStoreRequests(job.owner, "list").size();

    job.simulation.runFor(20 * SECOND);

    // Each of three children lists at intervals of at least 5 s.
    assertThat(job.listStoreRequests(job.owner, "list").size() - listingCount).isBetween(3, 13);
  }

  @Test
  void heldPartialTaskDelaysEverySplit() {
    startJob(options -> {});
    job.faults.restartTask(job.partials.get(0), 20 * SECOND);
    job.simulation.runFor(100 * MILLISECOND);
    script.beginRescale(4);
    job.runWithLoad(15 * SECOND);

    assertThat(script.getRescale().countSplitParents()).isZero();
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    script.runWithLoadUntilComplete();
    job.assertConverges();
  }

  @Test
  void childrenFollowAParentThatIsRebuiltBeforeItsSplit() {
    startJob(options -> {});
    new BackupOperator(job.simulation).backUpJob();
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    script.beginRescale(4);
    Damage.loseStateAndBackup(job.simulation, job.owner, /* deletesObjects= */ false);

    RepairOutcomes.assertRepaired(job);

    assertThat(script.getStoredTopology().repairs().countRebuilds(job.owner)).isOne();
    job.faults.crashCluster();
    job.assertConverges();
  }

  @Test
  void lostInputIsSkippedBetweenTwoSplits() {
    startJob(options -> {});
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    script.beginRescale(4);
    script.runWithLoadUntil(
        "a parent is split", () -> script.getRescale().countSplitParents() == 1);
    job.simulation.runFor(2 * SECOND);
    Damage.truncatePartition(job.simulation, 0, (int) job.getInputLog().getEndOffset() - 2);
    job.simulation.runUntil(
        "the source halts", () -> job.getState(ScriptedJob.SOURCE) == TaskState.FAILED);
    listings.releaseItems();

    RepairOutcomes.assertRepaired(job);

    assertThat(script.getStoredTopology().repairs().gaps()).isNotEmpty();
  }

  @Test
  void childrenDeliverTheRowsThatTheParentHadNotConfirmed() {
    startJob(
        options -> {
          options.spillRowCount = 8;
          options.resultPartitionCount = 1;
          options.sinkTaskCount = 1;
        });
    job.faults.restartTask(job.sink, 60 * SECOND);
    job.produceEvents(400, 2);
    job.simulation.runFor(6 * SECOND);

    var writes = holdChildWrites();
    script.beginRescale(4);
    job.simulation.runUntil(
        "both parents are split", () -> script.getRescale().countSplitParents() == 2);
    job.faults.restartTask(job.sink, 0);
    job.simulation.runFor(5 * SECOND);

    writes.releaseItems();
    job.assertConverges();
  }

  @Test
  void cancellationBetweenTwoSplitsIsCompleteAndTheResumptionContinues() {
    startJob(options -> {});
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    script.beginRescale(4);
    script.runWithLoadUntil(
        "a parent is split", () -> script.getRescale().countSplitParents() == 1);
    job.simulation.getContext().scheduler().schedule(SECOND, listings::releaseItems);

    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);

    assertThat(requireNonNull(JobSuccession.getState(job).findJob("job")).getDefinition().phase())
        .isEqualTo(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY);
    assertThat(script.getRescale().countSplitParents()).isEqualTo(1);
    resumeJob();
    script.runWithLoadUntilComplete();
    job.assertConverges();
  }

  @Test
  void cancelledJobIsRescaledAfterItResumes() {
    startJob(options -> {});
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);

    script.beginRescale(6);
    resumeJob();

    script.runWithLoadUntilComplete();
    job.assertConverges();
    assertThat(listOwners(job.simulation.getTopology())).hasSize(6);
  }

  @Test
  void jobFromARescaleWithoutASplitHasTheParentsAndCanBeRescaled() {
    startJob(options -> {});
    script.beginRescale(4);

    job = JobSuccession.startExactly(job);
    job.assertConverges();

    assertThat(listOwners(job.simulation.getTopology())).hasSize(2);
    script = new RescaleScript(job);
    script.beginRescale(4);
    script.runWithLoadUntilComplete();
    job.assertConverges();
  }

  @Test
  void jobFromChildrenWithoutACheckpointContinuesTheRescale() {
    startJob(options -> {});
    String childPrefix = "/" + job.simulation.getTopology().uniqueName() + "/";
    var writes =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request ->
                    request.operation().equals("put")
                        && request.target().contains(childPrefix)
                        && request.target().contains("-of-4/"));
    script.beginRescale(4);
    script.runWithLoadUntil(
        "both parents are split", () -> script.getRescale().countSplitParents() == 2);
    job.runWithLoad(SECOND);

    ScriptedJob original = job;
    job = JobSuccession.startExactly(original);
    writes.dropItems();
    JobSuccession.cancelJob(original, CancelMode.DELETE_STATE);

    assertSuccessorCompletesTheRescale();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobFromACancelledRescaleNeedsNoInputThatWasRead(boolean isChained) {
    ScriptedJob original = cancelAfterOneSplit();
    job.simulation
        .getKafka()
        .getInputLogs()
        .forEach(log -> log.deleteRecordsBefore(log.getEndOffset()));

    job = JobSuccession.startExactly(original);
    JobSuccession.cancelJob(original, CancelMode.DELETE_STATE);
    if (isChained) {
      job = JobSuccession.startExactly(job);
    }

    assertSuccessorCompletesTheRescale();
  }

  @Test
  void jobFromACancelledRescaleReplaysAChildWithoutAnyState() {
    ScriptedJob original = cancelAfterOneSplit();
    JobTopology stored = script.getStoredTopology();
    for (JobTopology topology : List.of(stored, stored.deriveParentJob())) {
      TaskId owner = new TaskId(TaskKind.AGGREGATE, 0, 1 - job.owner.index());
      Stream.of(topology.getStoragePrefix(owner), topology.getBackupPrefix(owner))
          .flatMap(prefix -> job.simulation.getBucket().listObjects(prefix).stream())
          .forEach(object -> job.simulation.getBucket().corruptObject(object.name()));
    }

    job = JobSuccession.startExactly(original);

    assertSuccessorCompletesTheRescale();
  }

  /**
   * The children of the other parent than {@code job.owner} have counted events since the split.
   */
  private ScriptedJob cancelAfterOneSplit() {
    startJob(options -> {});
    var listings = job.holdStoreRequests(job.owner, "list", "/");
    script.beginRescale(4);
    script.runWithLoadUntil(
        "a parent is split", () -> script.getRescale().countSplitParents() == 1);
    job.runWithLoad(2 * SECOND);
    job.simulation.getContext().scheduler().schedule(SECOND, listings::releaseItems);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    assertThat(script.getRescale().countSplitParents()).isOne();
    return job;
  }

  private void assertSuccessorCompletesTheRescale() {
    script = new RescaleScript(job);
    job.simulation.getCheckers().getScope().removeBound();
    script.runWithLoadUntilComplete();
    job.assertConverges();
    assertThat(listOwners(job.simulation.getTopology())).hasSize(4);
    job.faults.crashCluster();
    job.faults.healCluster();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobFromIndependentChildrenHasTheirCount(boolean isRescaleComplete) {
    startJob(options -> {});
    script.beginRescale(4);
    script.runWithLoadUntil(
        "both parents are split", () -> script.getRescale().countSplitParents() == 2);
    job.simulation.runUntil(
        "the children are independent",
        () ->
            script.isComplete()
                || (!isRescaleComplete && script.getRescale().areChildrenIndependent()));

    job = JobSuccession.startExactly(job);
    job.runWithLoad(SECOND);

    job.assertConverges();
    assertThat(listOwners(job.simulation.getTopology())).hasSize(4);
  }

  @Test
  void hotKeysKeepTheirPartialTasks() {
    startJob(options -> {});
    script.beginRescale(8);
    script.runWithLoadUntilComplete();

    KeyRouter router = new KeyRouter(script.getStoredTopology());

    assertThat(router.listCandidates(router.getOwner(0, job.key.encodeKey())))
        .isEqualTo(job.partials);
  }

  @Test
  void otherCountsAndChangesAreRefusedUntilTheRescaleIsComplete() {
    startJob(options -> options.startsWithoutSink = true);
    for (int count : List.of(1, 3)) {
      assertThatThrownBy(() -> script.beginRescale(count))
          .isInstanceOf(OperationException.class)
          .hasMessageContaining("must be a multiple of its current 2");
    }
    script.beginRescale(2);
    assertThat(script.isComplete()).isTrue();

    script.beginRescale(4);
    script.beginRescale(4);

    assertThatThrownBy(() -> script.beginRescale(8))
        .hasMessageContaining("until its rescale to 4 tasks is complete");
    assertThatThrownBy(() -> job.simulation.runUntil("the update ends", job.addSink()))
        .hasStackTraceContaining("cannot gain views or sinks");
  }

  /** Starts a job with a hot key and 200 cold ones. */
  private void startJob(Consumer<ScriptedJob.Options> configuration) {
    job = new ScriptedJob(configuration);
    script = new RescaleScript(job);
    job.produceColdEvents(1, 200);
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.runWithLoad(SECOND);
  }

  private void resumeJob() {
    // A resumption gives every task a new epoch.
    job.simulation.getCheckers().getScope().removeBound();
    JobTopology stored = script.getStoredTopology();
    JobSuccession.<JobTopology>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().resumeJob(stored, callback));
  }

  private Interceptor<RemoteService.Request>.Hold holdChildWrites() {
    return job.simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request -> request.operation().equals("put") && request.target().contains("-of-4/"));
  }

  private Interceptor<RemoteService.Request>.Hold holdRequests(Predicate<String> targetFilter) {
    return job.simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(request -> targetFilter.test(request.target()));
  }

  private long sumStateBytes() {
    return listOwners(job.simulation.getTopology())
        .mapToLong(owner -> job.getMetric(owner, TaskMetric.STATE_BYTES))
        .sum();
  }

  private Stream<ObjectStore.ObjectSummary> listObjects(JobTopology topology, TaskId task) {
    return Stream.of(topology.getStoragePrefix(task), topology.getBackupPrefix(task))
        .flatMap(prefix -> job.simulation.getBucket().listObjects(prefix).stream());
  }

  private static Stream<TaskId> listOwners(JobTopology topology) {
    return topology.listTasks().stream().filter(task -> task.kind() == TaskKind.AGGREGATE);
  }
}
