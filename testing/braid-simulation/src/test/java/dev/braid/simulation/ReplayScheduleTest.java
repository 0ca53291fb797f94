package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Owners and partial tasks recover while a source is held, has failed, or is stuck (R7). */
class ReplayScheduleTest {
  private static final long OUTAGE_NANOS = 20 * SECOND;
  private static final long MAX_RECOVERY_NANOS = 2 * SECOND;

  private enum Outage {
    HELD,
    CORRUPT_CHECKPOINTS,
    STUCK_RESTORE
  }

  private final List<Runnable> healingActions = new ArrayList<>();
  private ScriptedJob job;

  @ParameterizedTest
  @EnumSource
  void receiversRecoverWithoutTheSource(Outage outage) {
    startJob(options -> {});
    job.startCheckingIsolation();
    startOutage(outage);
    job.runWithLoad(2 * SECOND);
    int sourceEpoch = job.getEpoch(SOURCE);
    TaskState sourceState = job.getState(SOURCE);
    List<String> sourceReads = job.listStoreRequests(SOURCE, "get");

    for (int round = 0; round < 2; round++) {
      assertReceiversRecover();
      job.runWithLoad(SECOND);
    }

    assertThat(job.getEpoch(SOURCE)).isEqualTo(sourceEpoch);
    assertThat(job.getState(SOURCE)).isEqualTo(sourceState).isNotEqualTo(TaskState.RUNNING);
    assertThat(job.listStoreRequests(SOURCE, "get")).isEqualTo(sourceReads);
    assertConverges();
  }

  @ParameterizedTest
  @EnumSource
  void replayOmitsTheBacklogOfTheOutage(Outage outage) {
    startJob(options -> {});
    long version = readVersion();
    startOutage(outage);
    job.simulation.runFor(SECOND);
    job.produceKeyEvents(40 * BLOCK_SIZE);

    assertReceiversRecover();

    assertThat(readVersion()).isEqualTo(version);
    assertConverges();
  }

  /** The replay gives the owner markers of events that the live partial tasks do not get. */
  @Test
  void splitKeyIsAvailableWhileItsOwnerIsAheadOfItsPartialTasks() {
    startJob(options -> {});
    long version = readVersion();
    startOutage(Outage.STUCK_RESTORE);
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.restartTasks(job.owner);

    job.simulation.runFor(MAX_RECOVERY_NANOS);

    assertThat(readVersion()).isEqualTo(version);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    assertConverges();
  }

  /** The replay's hot sets come from an early load, which waits for its LIST after the fence. */
  @Test
  void splitKeyNeverRegressesBesideAStuckEarlySuccessor() {
    startJob(options -> {});
    job.runWithLoad(6 * SECOND);
    job.faults.crashNode(job.getMachine(SOURCE), true);
    job.produceKeyEvents(2 * BLOCK_SIZE + 3);
    job.simulation.runFor(850 * MILLISECOND);
    healingActions.add(job.holdStoreRequests(SOURCE, "list", "")::releaseItems);
    job.runUntilEpoch(SOURCE, 2);
    job.simulation.runFor(SECOND);
    long versionAtHead = job.key.getEvents().size();

    for (TaskId task : List.of(job.partials.get(0), job.owner, job.partials.get(1), job.owner)) {
      job.produceKeyEvents(BLOCK_SIZE + 1);
      long version = readVersion();
      job.restartTasks(task);
      job.simulation.runFor(SECOND);
      assertThat(readVersion()).isPositive().isBetween(version, versionAtHead);
    }

    assertThat(readVersion()).isEqualTo(versionAtHead);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.RESTORING);
    assertThat(job.getMetric(SOURCE, TaskMetric.POSITION)).isPositive();
    assertConverges();
  }

  @Test
  void replayContinuesAfterTheSourceIsHeldInItsMiddle() {
    startJob(options -> options.creditBytes = 4);
    job.runWithLoad(3 * SECOND, 20 * MILLISECOND);
    job.restartTasks(job.owner);
    job.simulation.runUntil(
        "the owner starts", () -> job.getState(job.owner) == TaskState.CATCHING_UP);
    job.simulation.runFor(10 * MILLISECOND);
    var statuses = job.holdPackets(MessageType.DELTA_STATUS, List.of(job.owner));
    job.simulation.runFor(20 * MILLISECOND);
    startOutage(Outage.HELD);
    assertOwnerWaits();
    statuses.dropItems();

    job.simulation.runFor(SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    assertConverges();
  }

  /** The inherited emit limit is lower than what the owner has published from the replay. */
  @Test
  void headOfASlowSourceCoversWhatWasReplayedBeforeItsStart() {
    job = EmitLimitScheduleTest.createLaggingJob();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.produceKeyEvents(600);
    job.runUntilCheckpoint(SOURCE);
    startOutage(Outage.STUCK_RESTORE);
    fetches.releaseItems();
    restartReceivers();
    job.readUntilKeyIsCurrent();

    endOutage();
    job.simulation.runUntil(
        "the source has passed the limit", () -> job.getMetric(SOURCE, TaskMetric.POSITION) > 200);
    fetches = job.holdKafkaRequests(SOURCE, "fetch");
    restartReceivers();
    job.simulation.runFor(SECOND);

    assertThat(job.countPath("restore of an emit limit")).isOne();
    assertOwnerWaits();
    fetches.releaseItems();
    assertConverges();
  }

  @Test
  void replayOfAHeldSourceStaysBelowItsEmitLimit() {
    job = EmitLimitScheduleTest.createLaggingJob();
    job.produceKeyEvents(600);
    job.runUntilCheckpoint(SOURCE);
    startOutage(Outage.HELD);
    restartReceivers();
    job.runUntilRunning(job.owner);
    assertThat(readVersion()).isBetween(1L, 599L);

    job.runUntilEpoch(SOURCE, 2);
    restartReceivers();
    job.readUntilKeyIsCurrent();

    assertThat(job.countPath("restore of an emit limit")).isOne();
    assertConverges();
  }

  @Test
  void receiversRecoverWhileTheSourceIsRebuilt() {
    job =
        new ScriptedJob(
            options -> {
              options.replayBudget = 100;
              options.maxFetchOffsetCount = 1;
            });
    job.produceColdEvents(0, 4000);
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.assertConverges();
    startOutage(Outage.CORRUPT_CHECKPOINTS);
    endOutage();
    job.simulation.runUntil(
        "the rebuild has begun", () -> job.getState(SOURCE) == TaskState.CATCHING_UP);

    assertReceiversRecover();
    job.produceKeyEvents(3);
    job.restartTasks(SOURCE);
    assertReceiversRecover();

    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.CATCHING_UP);
    job.assertConverges();
  }

  @Test
  void replayDerivesTheHotSetsThatAHeldSourceHadNotReached() {
    job = new ScriptedJob();
    job.produceColdEvents(0, BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    job.holdStoreRequests(SOURCE, "put", "");
    produceUncoveredEvents();
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.restartTasks(SOURCE);
    job.simulation.runFor(SECOND);
    startOutage(Outage.HELD);
    fetches.releaseItems();

    job.restartTasks(job.owner);
    job.runUntilRunning(job.owner);

    assertThat(readVersion()).isEqualTo(job.key.getEvents().size());
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.HELD);
    // New markers make the owner take the partial tasks' rows, which would reveal a double count.
    job.produceKeyEvents(3 * BLOCK_SIZE);
    assertConverges();
  }

  @Test
  void heldSourceReplaysAfterKafkaHasDeletedThePreviousBlock() {
    startJobAndDeleteCoveredInput();
    startOutage(Outage.HELD);

    assertReceiversRecover();
    assertConverges();
  }

  @Test
  void receiverWaitsForTheStoredHotSetsIfKafkaHasDeletedThePreviousBlock() {
    startJobAndDeleteCoveredInput();
    startOutage(Outage.STUCK_RESTORE);
    restartReceivers();
    job.simulation.runFor(3 * SECOND);

    assertOwnerWaits();
    assertConverges();
  }

  @Test
  void receiversRecoverAfterTheSourceHasFailedOnAnUnreadableRecord() {
    startJob(options -> {});
    failOnUnreadableRecords();

    assertReceiversRecover();

    startRepairing();
    assertConverges();
  }

  @Test
  void replayOmitsAnAcceptedGap() {
    startJob(options -> {});
    failOnUnreadableRecords();
    // The skip needs the held checkpoints.
    endOutage();
    startRepairing();
    job.runUntilEpoch(SOURCE, 2);
    produceUncoveredEvents();
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    startOutage(Outage.STUCK_RESTORE);

    assertReceiversRecover();
    assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"HELD", "STUCK_RESTORE"})
  void partitionThatWasTruncatedAndHasRegrownIsNotReplayed(Outage outage) {
    startJob(options -> {});
    startOutage(outage);
    replaceLastRecords();
    job.restartTasks(job.owner);
    job.simulation.runFor(3 * SECOND);

    assertOwnerWaits();
    endOutage();
    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.TRUNCATED);
    assertOwnerWaits();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.TRUNCATED);
  }

  /** No receiver remembers the lost records, so only the leader epoch of the head reveals them. */
  @Test
  void recordsThatReplaceThoseBelowTheHeadAreNotReplayed() {
    startJob(options -> {});
    listReceivers().forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    startOutage(Outage.STUCK_RESTORE);
    job.simulation.runFor(SECOND);
    replaceLastRecords();
    job.simulation.runFor(3 * SECOND);

    assertOwnerWaits();
  }

  /** The source would report a truncation whose new records no task has, and read them again. */
  @Test
  void truncationThatOnlyTheSourcesCheckpointRevealsCausesNoDoubleCount() {
    startJob(
        options ->
            options.beforeSubmission = simulation -> simulation.getCluster().dropSentPositions());
    listReceivers().forEach(task -> job.faults.restartTask(task, SECOND));
    startOutage(Outage.STUCK_RESTORE);
    replaceLastRecords();
    job.simulation.runFor(3 * SECOND);

    endOutage();

    RepairOutcomes.assertRefused(job, SOURCE, Diagnosis.Kind.TRUNCATED);
    assertOwnerWaits();
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.TRUNCATED);
  }

  @ParameterizedTest
  @EnumSource
  void receiversRecoverAfterElectionsBeforeAndDuringTheOutage(Outage outage) {
    startJob(options -> {});
    job.getInputLog().electLeader();
    job.runWithLoad(SECOND);
    startOutage(outage);
    job.runWithLoad(SECOND);
    job.getInputLog().electLeader();
    job.runWithLoad(SECOND);

    assertReceiversRecover();

    assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"HELD", "STUCK_RESTORE"})
  void ownerThatHasLostItsCheckpointsIsReplayedOnlyByTheSourceTask(Outage outage) {
    startJobWithUnrecordedCheckpoints();
    startOutage(outage);
    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ true);
    job.simulation.runFor(3 * SECOND);

    assertOwnerWaits();
    endOutage();
    job.readUntilKeyIsCurrent();
    assertConverges();
  }

  @Test
  void replayWaitsUntilTheEarlierEpochOfTheSourceIsFenced() {
    startJob(options -> options.leaseNanos = 5 * SECOND);
    job.revokeSilently(job.getMachine(SOURCE), OUTAGE_NANOS);
    job.runUntilEpoch(SOURCE, 2);
    job.restartTasks(job.owner);
    job.simulation.runFor(2 * SECOND);

    assertOwnerWaits();
    assertConverges();
  }

  /** A resumed job could otherwise start the next epoch elsewhere, beside the replay task (R6). */
  @Test
  void cancellationWaitsUntilAFailedSourceHasStopped() {
    startJob(options -> {});
    startOutage(Outage.CORRUPT_CHECKPOINTS);
    CoordinatorProcess observer = job.simulation.getCluster().listCoordinators().get(0);
    String name = job.simulation.getTopology().name();
    List<Object> outcomes = new ArrayList<>();
    job.getLoop(SOURCE).getThread().pauseFor(3 * SECOND);

    observer.callCoordinator(
        coordinator ->
            coordinator
                .getCommands()
                .cancelJob(name, CancelMode.FORCE, Callback.of(outcomes::add, outcomes::add)));

    job.simulation.runFor(2 * SECOND);
    assertThat(outcomes).isEmpty();
    job.simulation.runFor(2 * SECOND);
    assertThat(outcomes).containsExactly(false);
  }

  @Test
  void ownerRecoversBesideAStuckSourceAfterKafkaHasDeletedThePreviousBlock() {
    startJobAndDeleteCoveredInput();
    startOutage(Outage.STUCK_RESTORE);
    restartReceivers();
    job.simulation.runFor(10 * SECOND);

    expectFailure(
        "A recovering task can wait for a source or partial task that is down",
        "CATCHING_UP",
        () -> assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING));
  }

  @Test
  void movedOwnerRunsWhileASourceIsPaused() {
    job = new ScriptedJob();
    job.runWithLoad(2 * SECOND);
    var cluster = job.simulation.getCluster();
    var reports =
        cluster.listCoordinatorMachines().stream()
            .map(machine -> job.holdControlMessages(ControlMessage.PreloadedTasks.class, machine))
            .toList();
    job.faults.drainWorker(job.getMachine(job.owner), cluster.listCoordinators().get(1));
    job.runUntilHeld(reports.get(0));

    job.getLoop(SOURCE).getThread().pauseFor(5 * SECOND);
    reports.forEach(hold -> hold.releaseItems());
    job.simulation.runFor(3 * SECOND);

    assertThat(job.getLoop(job.owner)).isNotSameAs(job.getLoop(SOURCE));
    expectFailure(
        "A moved task waits for a source that has just stalled",
        "CATCHING_UP",
        () -> assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING));
  }

  /** Splits the key, and leaves the receivers' checkpoints in mid-block, three blocks behind. */
  private void startJob(Consumer<ScriptedJob.Options> configuration) {
    job = new ScriptedJob(configuration);
    job.produceKeyEvents(3 * BLOCK_SIZE + 3);
    job.simulation.runFor(5 * SECOND);
    produceUncoveredEvents();
  }

  /** An owner whose checkpoints are recorded would notice their loss without any source. */
  private void startJobWithUnrecordedCheckpoints() {
    job = new ScriptedJob();
    var reports =
        job.simulation.getCluster().listCoordinatorMachines().stream()
            .map(machine -> job.holdControlMessages(ControlMessage.TaskReports.class, machine))
            .toList();
    job.produceKeyEvents(3 * BLOCK_SIZE + 3);
    job.simulation.runFor(5 * SECOND);
    produceUncoveredEvents();
    job.faults.crashCluster();
    job.simulation.runFor(SECOND);
    reports.forEach(hold -> hold.dropItems());
    job.faults.healCluster();
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runUntilAllTasksRun();
  }

  private void startJobAndDeleteCoveredInput() {
    job = new ScriptedJob();
    job.produceKeyEvents(3 * BLOCK_SIZE + 3);
    job.runUntilInputIsDeleted();
    produceUncoveredEvents();
  }

  private void produceUncoveredEvents() {
    for (TaskId receiver : listReceivers()) {
      healingActions.add(job.holdStoreRequests(receiver, "put", "")::releaseItems);
    }
    for (int block = 0; block < 3; block++) {
      job.produceKeyEvents(BLOCK_SIZE - 2);
      job.produceColdEvents(0, 2);
    }
    job.simulation.runFor(SECOND);
  }

  private void startOutage(Outage outage) {
    switch (outage) {
      case HELD -> {
        job.faults.restartTask(SOURCE, OUTAGE_NANOS);
        runUntilSourceIs(TaskState.HELD);
      }
      case CORRUPT_CHECKPOINTS -> {
        Damage.loseStateAndBackup(job.simulation, SOURCE, /* deletesObjects= */ false);
        runUntilSourceIs(TaskState.FAILED);
        healingActions.add(this::startRepairing);
      }
      case STUCK_RESTORE -> {
        var lists = job.holdStoreRequests(SOURCE, "list", "");
        job.restartTasks(SOURCE);
        healingActions.add(lists::releaseItems);
      }
    }
  }

  private void endOutage() {
    healingActions.forEach(Runnable::run);
    healingActions.clear();
  }

  private void failOnUnreadableRecords() {
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    job.simulation.getCheckers().getScope().addTask(SOURCE);
    int endOffset = (int) job.getInputLog().getEndOffset();
    job.produceColdEvents(0, 3);
    job.getInputLog().makeUnreadable(endOffset, endOffset + 3);
    runUntilSourceIs(TaskState.FAILED);
  }

  private void replaceLastRecords() {
    Damage.truncatePartition(job.simulation, 0, (int) job.getInputLog().getEndOffset() - 6);
    job.produceColdEvents(0, 8);
  }

  private void runUntilSourceIs(TaskState state) {
    job.simulation.runUntil("the source is " + state, () -> job.getState(SOURCE) == state);
  }

  private void startRepairing() {
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
  }

  private List<TaskId> listReceivers() {
    return job.simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == TaskKind.AGGREGATE || task.kind() == TaskKind.PARTIAL)
        .toList();
  }

  private void restartReceivers() {
    job.restartTasks(job.owner, job.partials.get(0), job.partials.get(1));
  }

  private long readVersion() {
    return job.readKey(job.getLoop(job.owner)).row().version();
  }

  private void assertReceiversRecover() {
    long version = readVersion();
    long startNanos = job.getNanos();
    restartReceivers();
    job.runUntilRunning(job.owner);
    job.partials.forEach(job::runUntilRunning);
    // The split key also needs the partial tasks' snapshots.
    job.simulation.runFor(200 * MILLISECOND);

    assertThat(readVersion()).isPositive().isGreaterThanOrEqualTo(version);
    assertThat(job.getNanos() - startNanos).isLessThan(MAX_RECOVERY_NANOS);
  }

  private void assertOwnerWaits() {
    assertThat(readVersion()).isZero();
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.CATCHING_UP);
  }

  private void assertConverges() {
    endOutage();
    job.assertConverges();
  }
}
