package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.DeletionChecker;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.StopRecord;
import dev.braid.core.worker.ExitProgress;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.fault.CheckpointFaults;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.RemoteService.ServiceFault;
import dev.braid.simulation.workload.WindowShape;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes that are told to exit, alone or together with the whole cluster. */
class ShutdownScheduleTest {
  private final ScriptedJob job =
      new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
  private final Simulation simulation = job.simulation;
  private final List<CoordinatorProcess> coordinators = simulation.getCluster().listCoordinators();
  private final List<WorkerProcess> workers = simulation.getCluster().listWorkers();
  private long exitTimeoutNanos = 20 * SECOND;

  @BeforeEach
  void publishEvents() {
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE + 3);
    job.runWithLoad(SECOND);
    job.readUntilKeyIsCurrent();
  }

  @Test
  void tasksKeepTheirEpochsIfTheClusterDoesNotStopAfterItsFinalCheckpoints() {
    assertThat(runShutdown(coordinators.get(1))).isEqualTo(StopOutcome.COMPLETE);
    long position = job.getInputLog().getEndOffset();
    job.runWithLoad(SECOND);

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)).isEqualTo(position);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.CHECKPOINTED_OFFSET))
        .isEqualTo(position);
    job.assertConverges();
    assertThat(simulation.getTopology().listTasks()).allMatch(task -> job.getEpoch(task) == 1);
  }

  @Test
  void secondShutdownDoesNotCountTheReportsOfTheFirst() {
    runShutdown(coordinators.get(1));
    job.runWithLoad(5 * SECOND);

    assertThat(runShutdown(coordinators.get(2))).isEqualTo(StopOutcome.COMPLETE);

    assertInputIsCheckpointed();
  }

  @Test
  void secondShutdownWaitsWhileOnlyTheReportsOfTheFirstHaveArrived() {
    CoordinatorProcess process = coordinators.get(1);
    runShutdown(process);
    var reports =
        simulation.getCluster().listCoordinatorMachines().stream()
            .map(machine -> job.holdControlMessages(ControlMessage.TaskReports.class, machine))
            .toList();
    long savedOffset = job.getInputLog().getEndOffset();
    job.runWithLoad(5 * SECOND);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)).isGreaterThan(savedOffset);
    long releaseNanos = job.getNanos() + 2 * SECOND;
    reports.forEach(
        hold -> simulation.getContext().scheduler().schedule(2 * SECOND, hold::releaseItems));

    assertThat(runShutdown(process)).isEqualTo(StopOutcome.COMPLETE);

    assertThat(job.getNanos()).as("end of the second shutdown").isGreaterThan(releaseNanos);
    assertInputIsCheckpointed();
  }

  @Test
  void workersThatExitTogetherSaveTheirTasks() {
    assertThat(runExits(workers)).containsOnly(StopOutcome.COMPLETE);

    assertInputIsCheckpointed();
    workers.forEach(worker -> job.faults.crashNode(worker.getMachine(), false));
    simulation.runFor(5 * SECOND);
    assertThat(runShutdown(coordinators.get(0))).isEqualTo(StopOutcome.COMPLETE);
  }

  @Test
  void shutdownDuringARestoreDoesNotReuseTheOutcomeOfTheWorkersExit() {
    assertThat(runExits(workers)).containsOnly(StopOutcome.COMPLETE);
    int epoch = job.getEpoch(ScriptedJob.SOURCE);
    workers.forEach(worker -> job.faults.crashNode(worker.getMachine(), false));
    job.runWithLoad(2 * SECOND);
    var reads = job.holdStoreRequests(ScriptedJob.SOURCE, "list", "");
    workers.forEach(worker -> simulation.getCluster().startNode(worker.getMachine()));
    job.runUntilEpoch(ScriptedJob.SOURCE, epoch + 1);
    simulation.getContext().scheduler().schedule(200 * MILLISECOND, reads::releaseItems);

    assertThat(runShutdown(coordinators.get(0))).isEqualTo(StopOutcome.COMPLETE);

    assertInputIsCheckpointed();
  }

  @Test
  void outcomeAndFinalOffsetsOutlastAllNodes() {
    stopWorkers(job);
    crashCoordinators();
    simulation.getCluster().listCoordinatorMachines().forEach(simulation.getCluster()::startNode);
    simulation.runFor(10 * SECOND);

    CoordinatorProcess restarted = simulation.getCluster().listCoordinators().get(0);
    AtomicReference<StopRecord> stop = new AtomicReference<>();
    restarted.callCoordinator(
        coordinator ->
            stop.set(
                coordinator
                    .getClusterState()
                    .findJob(simulation.getTopology().id())
                    .getDefinition()
                    .stop()));

    assertThat(runShutdown(restarted)).isEqualTo(StopOutcome.COMPLETE);
    assertThat(stop.get().finalOffsets())
        .isEqualTo(
            simulation.getKafka().getInputLogs().stream().map(log -> log.getEndOffset()).toList());
  }

  @Test
  void tasksDoNotContinueWhileTheOutcomeIsStored() {
    assertThat(runShutdown(coordinators.get(1))).isEqualTo(StopOutcome.COMPLETE);
    long finalOffset = job.getInputLog().getEndOffset();
    job.faults.disturbStore("store outage", ServiceFault.ofOutage(request -> true), 10 * SECOND);

    job.runWithLoad(9 * SECOND);

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)).isEqualTo(finalOffset);
    job.assertConverges();
  }

  @ParameterizedTest
  @CsvSource({"20, COMPLETE", "60, INCOMPLETE_CHECKPOINTS"})
  void shutdownWaitsThirtySecondsForTheStore(int outageSeconds, StopOutcome expectedOutcome) {
    job.faults.disturbStore(
        "store outage", ServiceFault.ofOutage(request -> true), outageSeconds * SECOND);
    exitTimeoutNanos = 35 * SECOND;

    assertThat(runShutdown(coordinators.get(0))).isEqualTo(expectedOutcome);
  }

  @Test
  void workersRememberTheOutcomeAfterTheCoordinatorsHaveExited() {
    runShutdown(coordinators.get(1));
    simulation.runFor(500 * MILLISECOND);
    crashCoordinators();

    assertThat(runExits(workers)).containsOnly(StopOutcome.COMPLETE);
  }

  @Test
  void workersReportAFailureAfterTheCoordinatorsHaveCrashed() {
    crashCoordinators();

    assertThat(runExits(workers)).containsOnly(StopOutcome.INCOMPLETE_CHECKPOINTS);
  }

  @Test
  void coordinatorReportsAFailureAfterTheWorkersHaveCrashed() {
    workers.forEach(worker -> job.faults.crashNode(worker.getMachine(), true));

    assertThat(runShutdown(coordinators.get(0))).isEqualTo(StopOutcome.INCOMPLETE_CHECKPOINTS);
  }

  @Test
  void coordinatorReportsTheRowsThatABlockedSinkHasNotWritten() {
    job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.runWithLoad(SECOND);

    assertThat(runShutdown(coordinators.get(0))).isEqualTo(StopOutcome.UNDELIVERED_ROWS);

    assertInputIsCheckpointed();
  }

  @ParameterizedTest
  @CsvSource({"FORCE, INCOMPLETE_CHECKPOINTS", "CHECKPOINT, COMPLETE", "DELETE_STATE, COMPLETE"})
  void shutdownIncludesTheOutcomeOfACancellation(CancelMode mode, StopOutcome expectedOutcome) {
    cancelJob(mode);

    assertThat(runExits(workers.subList(0, 1))).as("outcomes of one worker's exit").isEmpty();
    assertThat(runShutdown(coordinators.get(0))).isEqualTo(expectedOutcome);
  }

  @Test
  void shutdownReportsTheRowsThatACancelledJobHasNotDelivered() {
    job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.runWithLoad(SECOND);
    cancelJob(CancelMode.CHECKPOINT);
    cancelJob(CancelMode.FORCE);

    assertThat(runShutdown(coordinators.get(0))).isEqualTo(StopOutcome.UNDELIVERED_ROWS);
  }

  /** With a {@code delayMillis} of 0, the first shutdown is still active at the second request. */
  @ParameterizedTest
  @CsvSource({"0, 0", "0, 3000", "1, 3000"})
  void shutdownAfterAResumptionDoesNotReuseTheEarlierOutcome(
      int coordinatorIndex, int delayMillis) {
    cancelJob(CancelMode.FORCE);
    runExits(workers);
    workers.forEach(worker -> job.faults.crashNode(worker.getMachine(), false));
    CoordinatorProcess process = coordinators.get(0);
    runShutdown(process);
    simulation.runFor(delayMillis * MILLISECOND);
    AtomicReference<Object> reply = new AtomicReference<>();
    process.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .resumeJob(simulation.getTopology(), Callback.of(reply::set, failure -> {})));
    simulation.runUntil("the job is resumed", () -> reply.get() != null);
    simulation.runFor(delayMillis * MILLISECOND);

    assertThat(runShutdown(coordinators.get(coordinatorIndex)))
        .isEqualTo(StopOutcome.INCOMPLETE_CHECKPOINTS);
  }

  @Test
  void delayedNoticeOfAPeerDoesNotCoverALaterResumption() {
    cancelJob(CancelMode.FORCE);
    var notices =
        job.holdControlMessages(
            ControlMessage.StoredChange.class,
            simulation.getCluster().listCoordinatorMachines().get(1));
    runExits(workers);
    workers.forEach(worker -> job.faults.crashNode(worker.getMachine(), false));
    runShutdown(coordinators.get(0));
    Callback<JobTopology> callback = Callback.of(result -> {}, failure -> {});
    coordinators
        .get(1)
        .callCoordinator(
            coordinator -> coordinator.getCommands().resumeJob(simulation.getTopology(), callback));
    simulation.runFor(2 * SECOND);
    job.runUntilHeld(notices);
    notices.releaseItems();
    simulation.runFor(SECOND);

    StopOutcome outcome = runShutdown(coordinators.get(1));

    assertThat(outcome).isEqualTo(StopOutcome.INCOMPLETE_CHECKPOINTS);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, COMPLETE",
    "0, true, INCOMPLETE_CHECKPOINTS",
    "1, true, INCOMPLETE_CHECKPOINTS"
  })
  void shutdownReportsASinkThatWasAddedAfterTheWorkersExit(
      int coordinatorIndex, boolean addsSink, StopOutcome expectedOutcome) {
    ScriptedJob plainJob = new ScriptedJob(options -> options.startsWithoutSink = true);
    plainJob.runWithLoad(SECOND);
    stopWorkers(plainJob);
    if (addsSink) {
      plainJob.simulation.runUntil("the sink is added", plainJob.addSink());
    }
    plainJob.simulation.runFor(SECOND);

    assertThat(
            runShutdown(
                plainJob,
                plainJob.simulation.getCluster().listCoordinators().get(coordinatorIndex)))
        .isEqualTo(expectedOutcome);
  }

  @ParameterizedTest
  @CsvSource({
    "0, false, COMPLETE",
    "1, false, COMPLETE",
    "0, true, INCOMPLETE_CHECKPOINTS",
    "1, true, INCOMPLETE_CHECKPOINTS"
  })
  void shutdownReportsAViewThatWasAddedAfterTheWorkersExit(
      int coordinatorIndex, boolean isAddedAfterExit, StopOutcome expectedOutcome) {
    ScriptedJob target = new ScriptedJob(options -> options.viewCount = 2);
    if (isAddedAfterExit) {
      stopWorkers(target);
    }
    target.simulation.runUntil("the view is added", target.addSink());
    target.simulation.runFor(SECOND);
    if (!isAddedAfterExit) {
      stopWorkers(target);
    }
    CoordinatorProcess process =
        target.simulation.getCluster().listCoordinators().get(coordinatorIndex);

    assertThat(runShutdown(target, process)).isEqualTo(expectedOutcome);
  }

  /** Without {@code hasAllRows}, each check fails. */
  @ParameterizedTest
  @CsvSource({"true, COMPLETE", "false, UNDELIVERED_ROWS", ", UNDELIVERED_ROWS"})
  void shutdownAfterTheWorkersExitChecksForDeletedRecordsAgain(
      Boolean hasAllRows, StopOutcome expectedOutcome) {
    stopWorkers(job);
    DeletionChecker checker =
        hasAllRows == null
            ? (topology, callback) -> callback.handleFailure(new IOException("Kafka is down"))
            : (topology, callback) -> callback.handleSuccess(hasAllRows);
    coordinators.get(0).callCoordinator(coordinator -> coordinator.setDeletionChecker(checker));

    assertThat(runShutdown(coordinators.get(0))).isEqualTo(expectedOutcome);
  }

  @Test
  void shutdownAfterTheWorkersExitChecksATopicWithExpiringWindows() {
    ScriptedJob windowedJob =
        new ScriptedJob(options -> options.window = new WindowShape(60_000, 1, 60_000));
    stopWorkers(windowedJob);
    CoordinatorProcess process = windowedJob.simulation.getCluster().listCoordinators().get(0);
    process.callCoordinator(
        coordinator ->
            coordinator.setDeletionChecker((topology, callback) -> callback.handleSuccess(false)));

    StopOutcome outcome = runShutdown(windowedJob, process);

    assertThat(outcome).isEqualTo(StopOutcome.UNDELIVERED_ROWS);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void shutdownWaitsForASinkThatKeepsScanning(boolean rebuildsOwner) {
    assertThat(runShutdownDuringScan(rebuildsOwner, 1800)).isEqualTo(StopOutcome.COMPLETE);
  }

  /** Each request exceeds the simulated Kafka's timeout, so it is repeated. */
  @Test
  void repeatedScanDelaysAShutdownByAtMostFourMinutes() {
    StopOutcome outcome = runShutdownDuringScan(/* rebuildsOwner= */ true, 5000);

    expectFailure(
        "A stop times out while a sink scans its topic",
        "but was: UNDELIVERED_ROWS",
        () -> assertThat(outcome).isEqualTo(StopOutcome.COMPLETE));
  }

  /** Each scan request of the sink takes {@code requestMillis}. */
  private static StopOutcome runShutdownDuringScan(boolean rebuildsOwner, int requestMillis) {
    ScriptedJob slowJob =
        new ScriptedJob(
            options -> {
              options.sinkTaskCount = 1;
              options.resultPartitionCount = 1;
              options.maxFrameBytes = 4096;
            });
    slowJob.produceColdEvents(0, 120_000);
    slowJob.assertConverges();
    slowJob.simulation.runFor(5 * SECOND);
    var scans = slowJob.holdKafkaRequests(slowJob.sink, "scan");
    if (rebuildsOwner) {

      Damage.loseStateAndBackup(slowJob.simulation, slowJob.owner, /* deletesObjects= */ false);
      new RepairOperator(slowJob.simulation, slowJob.simulation.getContext().random(), true)
          .startRepairing();
    } else {
      ResultPartitionFaults.truncatePartition(slowJob.simulation, slowJob.sink, 0, 100);
    }
    slowJob.runUntilHeld(scans);
    CoordinatorProcess process = slowJob.simulation.getCluster().listCoordinators().get(0);
    AtomicReference<StopOutcome> outcome = new AtomicReference<>(StopOutcome.PENDING);
    long startNanos = slowJob.getNanos();

    for (int poll = 1; poll < 3000 && outcome.get() == StopOutcome.PENDING; poll++) {
      if (poll % (requestMillis / 100) == 0) {
        scans.releaseItems();
        scans = slowJob.holdKafkaRequests(slowJob.sink, "scan");
      }
      process.callCoordinator(coordinator -> outcome.set(coordinator.prepareShutdown()));
      slowJob.simulation.runFor(100 * MILLISECOND);
    }

    assertThat(slowJob.getNanos() - startNanos).isBetween(50 * SECOND, 245 * SECOND);
    return outcome.get();
  }

  @Test
  void exitOfOneWorkerMovesItsTasksAndStopsNoJob() {
    WorkerProcess worker = job.getLoop(job.owner).getWorker();
    simulation.getCheckers().getScope().addDrainedMachine(worker.getMachine());

    assertThat(runExits(List.of(worker))).isEmpty();

    job.assertConverges();
    assertThat(job.getMachine(job.owner)).isNotEqualTo(worker.getMachine());
  }

  @Test
  void exitOfOneWorkerOutlastsAStoreOutage() {
    WorkerProcess worker = job.getLoop(job.owner).getWorker();
    simulation.getCheckers().getScope().addDrainedMachine(worker.getMachine());
    job.faults.disturbStore("store outage", ServiceFault.ofOutage(request -> true), 25 * SECOND);
    exitTimeoutNanos = 60 * SECOND;

    assertThat(runExits(List.of(worker))).isEmpty();

    job.assertConverges();
    assertThat(job.getMachine(job.owner)).isNotEqualTo(worker.getMachine());
  }

  @Test
  void shutdownWaitsForOneSlowCheckpoint() {
    var puts = job.holdStoreRequests(job.owner, "put", "");
    simulation.getContext().scheduler().schedule(19 * SECOND, puts::releaseItems);
    // The upload's next retry and the second checkpoint follow those 19 s.
    exitTimeoutNanos = 25 * SECOND;

    StopOutcome outcome = runShutdown(coordinators.get(0));

    assertThat(outcome).isEqualTo(StopOutcome.COMPLETE);
  }

  @ParameterizedTest
  @CsvSource({"0, 1, COMPLETE", "1, 1, COMPLETE", "2, 1, COMPLETE", "0, 3, UNDELIVERED_ROWS"})
  void coordinatorWithoutKafkaTakesTheCheckOfAPeer(
      int firstIndex, int cutCount, StopOutcome expectedOutcome) {
    for (CoordinatorProcess process : coordinators.subList(firstIndex, firstIndex + cutCount)) {
      process.callCoordinator(
          coordinator ->
              coordinator.setDeletionChecker(
                  (topology, callback) -> callback.handleFailure(new IOException("no broker"))));
    }

    assertThat(runShutdown(coordinators.get(firstIndex))).isEqualTo(expectedOutcome);
    assertInputIsCheckpointed();
  }

  @Test
  void shutdownWaitsForARestoreThatKeepsDownloading() {
    ScriptedJob slowJob = new ScriptedJob();
    for (int round = 0; round < 3; round++) {
      slowJob.produceColdEvents(0, 2000);
      slowJob.runUntilCheckpoint(slowJob.owner);
    }
    slowJob.assertConverges();
    new BackupOperator(slowJob.simulation).backUpJob();
    CheckpointFaults.destroyCheckpoints(
        slowJob.simulation, slowJob.owner, /* deletesObjects= */ true);
    var interceptor = slowJob.simulation.getBucket().getService().getInterceptor();
    String prefix = slowJob.simulation.getTopology().getBackupPrefix(slowJob.owner);
    Predicate<RemoteService.Request> isOwnersRead =
        request ->
            request.operation().equals("get")
                && request.target().contains(prefix.substring(prefix.indexOf('/')));
    var reads = interceptor.holdItems(isOwnersRead);
    slowJob.restartTasks(slowJob.owner);
    slowJob.runUntilHeld(reads);
    CoordinatorProcess process = slowJob.simulation.getCluster().listCoordinators().get(0);
    AtomicReference<StopOutcome> outcome = new AtomicReference<>(StopOutcome.PENDING);
    int restoringPollCount = 0;

    // Each read of the restore takes 4 s.
    for (int poll = 1; poll < 3000 && outcome.get() == StopOutcome.PENDING; poll++) {
      boolean isRestoring = slowJob.getState(slowJob.owner) == TaskState.RESTORING;
      restoringPollCount += isRestoring ? 1 : 0;
      if (poll % 40 == 0 || !isRestoring) {
        reads.releaseItems();
        reads = interceptor.holdItems(isOwnersRead);
      }
      process.callCoordinator(coordinator -> outcome.set(coordinator.prepareShutdown()));
      slowJob.simulation.runFor(100 * MILLISECOND);
    }

    assertThat(restoringPollCount).as("polls of 100 ms during the restore").isGreaterThan(150);
    assertThat(outcome.get()).isEqualTo(StopOutcome.COMPLETE);
  }

  @Test
  void shutdownWaitsForASinkThatKeepsWriting() {
    ScriptedJob slowJob = new ScriptedJob(options -> options.maxFrameBytes = 200);
    var commits = slowJob.holdKafkaRequests(slowJob.sink, "commit");
    slowJob.produceColdEvents(1, 2000);
    slowJob.simulation.runFor(2 * SECOND);
    CoordinatorProcess process = slowJob.simulation.getCluster().listCoordinators().get(0);
    AtomicReference<StopOutcome> outcome = new AtomicReference<>(StopOutcome.PENDING);
    long startNanos = slowJob.getNanos();

    // Each commit of that sink takes 2 s.
    for (int poll = 0; poll < 3000 && outcome.get() == StopOutcome.PENDING; poll++) {
      if (poll % 20 == 0) {
        commits.releaseItems();
        commits = slowJob.holdKafkaRequests(slowJob.sink, "commit");
      }
      process.callCoordinator(coordinator -> outcome.set(coordinator.prepareShutdown()));
      slowJob.simulation.runFor(100 * MILLISECOND);
    }

    assertThat(outcome.get()).isEqualTo(StopOutcome.COMPLETE);
    assertThat(slowJob.getNanos() - startNanos).isGreaterThan(30 * SECOND);
  }

  private void crashCoordinators() {
    simulation
        .getCluster()
        .listCoordinatorMachines()
        .forEach(machine -> job.faults.crashNode(machine, false));
    simulation.runFor(60 * SECOND);
  }

  private void assertInputIsCheckpointed() {
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.CHECKPOINTED_OFFSET))
        .isEqualTo(job.getInputLog().getEndOffset());
  }

  private void cancelJob(CancelMode mode) {
    String name = simulation.getTopology().name();
    Callback<Boolean> callback = Callback.of(result -> {}, failure -> {});
    coordinators
        .get(1)
        .callCoordinator(coordinator -> coordinator.getCommands().cancelJob(name, mode, callback));
    simulation.runFor(5 * SECOND);
  }

  private void stopWorkers(ScriptedJob target) {
    List<WorkerProcess> processes = target.simulation.getCluster().listWorkers();
    assertThat(runExits(target, processes)).containsOnly(StopOutcome.COMPLETE);
    processes.forEach(worker -> target.faults.crashNode(worker.getMachine(), false));
    target.simulation.runFor(3 * SECOND);
  }

  private StopOutcome runShutdown(CoordinatorProcess process) {
    return runShutdown(job, process);
  }

  private StopOutcome runShutdown(ScriptedJob target, CoordinatorProcess process) {
    AtomicReference<StopOutcome> outcome = new AtomicReference<>(StopOutcome.PENDING);
    pollUntil(
        target,
        () -> process.callCoordinator(coordinator -> outcome.set(coordinator.prepareShutdown())),
        () -> outcome.get() != StopOutcome.PENDING);
    return outcome.get();
  }

  /** Returns the outcomes of those workers whose exit ends the cluster. */
  private List<StopOutcome> runExits(List<WorkerProcess> exitingWorkers) {
    return runExits(job, exitingWorkers);
  }

  private List<StopOutcome> runExits(ScriptedJob target, List<WorkerProcess> exitingWorkers) {
    Map<String, ExitProgress> results = new TreeMap<>();
    pollUntil(
        target,
        () -> exitingWorkers.forEach(worker -> pollExit(worker, results)),
        () -> results.size() == exitingWorkers.size());
    return results.values().stream().map(ExitProgress::outcome).filter(Objects::nonNull).toList();
  }

  private static void pollExit(WorkerProcess worker, Map<String, ExitProgress> results) {
    worker.callAgent(
        agent -> {
          ExitProgress progress = agent.prepareExit();
          if (progress.isFinished()) {
            results.putIfAbsent(worker.getMachine(), progress);
          }
        });
  }

  private void pollUntil(ScriptedJob target, Runnable poll, BooleanSupplier isFinished) {
    long deadlineNanos = target.getNanos() + exitTimeoutNanos;
    while (!isFinished.getAsBoolean()) {
      assertThat(target.getNanos()).as("time until the exit").isLessThan(deadlineNanos);
      poll.run();
      target.simulation.runFor(100 * MILLISECOND);
    }
  }
}
