package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.repair.RepairPlan;
import dev.braid.simulation.fault.Damage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The gaps of an earlier release still apply, but excuse no lower version. */
class GapAtUpgradeTest {
  private final ScriptedJob job = new ScriptedJob();

  @Test
  void sourceOmitsItsStoredGap() {
    job.faults.restartTask(SOURCE, 3 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceKeyEvents(6);
    job.getInputLog().deleteRecordsBefore(2);
    job.key.markLostEvents(event -> event.getOffset() < 4);

    storeGaps(List.of(createSourceGap(2, 4)), Map.of());
    job.assertConverges();
    restartAllTasks();

    assertThat(getLastResultVersion()).isEqualTo(2);
  }

  @Test
  void ownerThatPrecedesItsStoredGapStops() {
    job.faults.restartTask(job.owner, 12 * SECOND);
    job.simulation.runFor(SECOND);
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    long endOffset = job.getInputLog().getEndOffset();
    job.getInputLog().deleteRecordsBefore(endOffset);
    job.key.markLostEvents(event -> event.getOffset() < ScriptedJob.BLOCK_SIZE);
    job.restartTasks(SOURCE);

    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(job.owner), 0, endOffset, Diagnosis.Kind.DELETED, 1)),
        Map.of());
    job.simulation.getCheckers().getTaskFailure().expectRepairs();

    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.DELETED);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  /** A repair stored such a gap for each partition with deleted records, needed or not. */
  @ParameterizedTest
  @EnumSource(names = {"AGGREGATE", "PARTIAL"})
  void taskReplaysItsStoredGapIfKafkaHasTheRecords(TaskKind kind) {
    TaskId task = kind == TaskKind.AGGREGATE ? job.owner : job.partials.get(0);
    job.produceKeyEvents(2 * ScriptedJob.BLOCK_SIZE + 2);
    job.simulation.runFor(5 * SECOND);
    long logStartOffset = job.getInputLog().getEndOffset() - 1;
    var puts = job.holdStoreRequests(task, "put", "");
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.getInputLog().deleteRecordsBefore(logStartOffset);
    long toOffset =
        job.simulation.getTopology().hotKeyPolicy().findFirstDerivableOffset(logStartOffset);
    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(SOURCE, List.of(task), 0, toOffset, Diagnosis.Kind.DELETED, 1)),
        Map.of());
    job.simulation.runFor(SECOND);

    job.restartTasks(SOURCE, task);
    puts.dropItems();

    job.readUntilKeyIsCurrent();
    restartAllTasks();
    assertThat(getLastResultVersion()).isEqualTo(job.key.getEvents().size());
  }

  /** The saved state equals that of {@link #ownerThatPrecedesItsStoredGapStops}. */
  @Test
  void ownerThatHasPublishedTheEventsOfItsStoredGapLowersNoRead() {
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.faults.restartTask(job.owner, 12 * SECOND);
    job.simulation.runFor(5 * SECOND);
    puts.dropItems();
    long endOffset = job.getInputLog().getEndOffset();
    job.getInputLog().deleteRecordsBefore(endOffset);
    job.restartTasks(SOURCE);

    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(job.owner), 0, endOffset, Diagnosis.Kind.DELETED, 1)),
        Map.of());
    job.simulation.runFor(5 * SECOND);

    job.assertKeyStaysUnavailable(10 * SECOND);
    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.DELETED);
  }

  @Test
  void ownerReplaysAcrossAnEmptyGapOfItsSource() {
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(3);
    job.readUntilKeyIsCurrent();
    storeGaps(
        List.of(AcceptedGap.ofReceivers(SOURCE, List.of(), 3, 3, Diagnosis.Kind.UNREADABLE, 1)),
        Map.of());
    job.simulation.runFor(SECOND);

    job.restartTasks(SOURCE, job.owner);
    puts.dropItems();

    job.produceKeyEvents(4 * ScriptedJob.BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  /** The owner crosses the gap while it runs, as it could under an earlier release. */
  @Test
  void restartedOwnerWaitsForTheSplitEventsOfAGapThatOmitsTheirMarkers() {
    job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    long fromOffset = job.getInputLog().getEndOffset();
    var rows = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    String ownerMachine = job.getMachine(job.owner);
    var deltas =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet ->
                    ScriptedJob.containsMessage(
                        packet,
                        header ->
                            header.sender().equals(SOURCE)
                                && packet
                                    .receiver()
                                    .getProcess()
                                    .getMachine()
                                    .equals(ownerMachine)));
    job.produceKeyEvents(2 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(3 * SECOND);
    long toOffset = job.getInputLog().getEndOffset();
    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(), fromOffset, toOffset, Diagnosis.Kind.DELETED, 1)),
        Map.of());
    job.simulation.runFor(SECOND);
    job.restartTasks(SOURCE);
    deltas.dropItems();
    job.simulation.runFor(5 * SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    rows.releaseItems();
    job.readUntilKeyIsCurrent();

    var snapshots = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.restartTasks(job.owner);
    puts.dropItems();

    job.assertKeyStaysUnavailable(3 * SECOND);
    snapshots.releaseItems();
    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  /** The cluster state never records that the task has passed the gap. */
  @ParameterizedTest
  @EnumSource(names = {"AGGREGATE", "PARTIAL"})
  void taskThatHasPublishedTheEventsOfAnUnsavedGapLowersNoRead(TaskKind kind) {
    TaskId task = kind == TaskKind.AGGREGATE ? job.owner : job.partials.get(0);
    job.simulation.getCheckers().getTaskFailure().expectRepairs();
    var puts =
        Stream.of(SOURCE, job.owner, task)
            .distinct()
            .map(each -> job.holdStoreRequests(each, "put", ""))
            .toList();
    job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.simulation.runFor(2 * SECOND);
    long endOffset = job.getInputLog().getEndOffset();
    job.getInputLog().deleteRecordsBefore(endOffset);
    job.restartTasks(SOURCE);
    job.simulation.runFor(3 * SECOND);
    storeGaps(List.of(createSourceGap(endOffset, endOffset)), Map.of());
    job.simulation.runFor(3 * SECOND);

    job.restartTasks(Stream.of(job.owner, task).distinct().toArray(TaskId[]::new));
    puts.forEach(held -> held.dropItems());

    job.assertKeyStaysUnavailable(5 * SECOND);
    RepairOutcomes.assertRefused(job, task, Diagnosis.Kind.STATE_PRECEDES_GAP);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  /** The cursors of both owners are past the reset, but their checkpoints precede it. */
  @Test
  void ownerThatHasNotSavedAResetLowersNoRead() {
    TaskId partial = job.partials.get(0);
    var rows = job.holdPackets(MessageType.ROW_FRAME, List.of(partial));
    job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    rows.releaseItems();
    job.readUntilKeyIsCurrent();
    resetPartialTask(partial);

    job.restartTasks(job.owner);
    puts.dropItems();

    job.assertKeyStaysUnavailable(5 * SECOND);
    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.SPLIT_EVENTS_LOST);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.SPLIT_EVENTS_LOST);
  }

  @Test
  void ownerKeepsTheFrozenSlotsOfAResetPartialTask() {
    TaskId partial = job.partials.get(0);
    job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    resetPartialTask(partial);
    job.produceColdEvents(0, 1);
    job.simulation.runFor(5 * SECOND);
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      job.restartTasks(job.owner);
      job.produceKeyEvents(5 * ScriptedJob.BLOCK_SIZE);
      job.simulation.runFor(5 * SECOND);
      job.readUntilKeyIsCurrent();
    }
    restartAllTasks();

    assertThat(getLastResultVersion()).isEqualTo(job.key.getEvents().size());
  }

  /** Held checkpoints keep the owner from passing the gap. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storedGapHidesNoLaterLoss(boolean holdsCheckpoints) {
    job.simulation.getCluster().dropSentPositions();
    if (holdsCheckpoints) {
      job.holdStoreRequests(job.owner, "put", "");
    }
    job.faults.restartTask(SOURCE, 3 * SECOND);
    job.simulation.runFor(SECOND);
    job.getInputLog().appendRecord(new byte[0], false);
    storeGaps(List.of(createSourceGap(1, 1)), Map.of());
    job.simulation.runFor(10 * SECOND);
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(5);
    job.simulation.runFor(2 * SECOND);
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());

    Damage.truncatePartition(job.simulation, 0, 3);

    RepairOutcomes.assertRefused(
        job,
        holdsCheckpoints ? job.owner : job.sink,
        holdsCheckpoints ? Diagnosis.Kind.STATE_PRECEDES_GAP : Diagnosis.Kind.DIVERGED);
    assertThat(getLastResultVersion()).isEqualTo(5);
    RepairOutcomes.assertNewJobIsExact(
        job, holdsCheckpoints ? Diagnosis.Kind.DELETED : Diagnosis.Kind.DIVERGED);
  }

  /** The gap does not name the leader epoch of the lost records, which the first leader has. */
  @ParameterizedTest
  @MethodSource("listSecondElections")
  void recordsThatASecondUncleanElectionRestoresAreNotCountedAgain(
      Diagnosis.Kind cause, int replacementCount, Continuation continuation) {
    job.produceColdEvents(0, 3);
    int earlierEpoch = job.getInputLog().getLeaderEpoch();
    job.getInputLog().electLeader();
    job.produceKeyEvents(5);
    job.simulation.runFor(5 * SECOND);
    Runnable electFirstLeader = job.getInputLog().detachReplica();
    Damage.truncatePartition(job.simulation, 0, 3);
    job.simulation.runFor(5 * SECOND);
    boolean isOffsetKnown = cause == Diagnosis.Kind.TRUNCATED;
    long toOffset = JobOffsets.fromKafkaOffset(1, 3);
    storeGaps(
        List.of(
            new AcceptedGap(
                SOURCE,
                List.of(),
                isOffsetKnown ? 3 : 0,
                toOffset,
                toOffset,
                cause,
                1,
                isOffsetKnown ? Integer.valueOf(earlierEpoch) : null,
                isOffsetKnown ? null : Integer.valueOf(job.getInputLog().getLeaderEpoch()),
                null,
                null)),
        Map.of());
    job.simulation.runFor(2 * SECOND);
    job.produceColdEvents(0, replacementCount);
    job.simulation.runFor(5 * SECOND);
    if (continuation == Continuation.SOURCE_RESTARTS) {
      job.faults.restartTask(SOURCE, 2 * SECOND);
      job.simulation.runFor(SECOND);
    } else if (continuation == Continuation.NEW_JOB) {
      JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    }

    electFirstLeader.run();
    ScriptedJob next = job;
    if (continuation == Continuation.NEW_JOB) {
      next = JobSuccession.startAcceptingAnyLoss(job);
      next.simulation.getCheckers().getTaskFailure().expectRepairs();
    }
    // The append ends the source's long poll.
    next.produceColdEvents(0, 1);
    next = RepairOutcomes.repairOrStartNewJob(next);
    next.produceKeyEvents(1);
    next.assertConverges();

    assertThat(next.readKey(next.getLoop(next.owner)).row().version()).isEqualTo(6);
  }

  private enum Continuation {
    SOURCE_RUNS,
    SOURCE_RESTARTS,
    NEW_JOB
  }

  private static List<Arguments> listSecondElections() {
    List<Arguments> cases = new ArrayList<>();
    for (Diagnosis.Kind cause : List.of(Diagnosis.Kind.TRUNCATED, Diagnosis.Kind.DIVERGED)) {
      for (int replacementCount : List.of(0, 2, 9)) {
        for (Continuation continuation : Continuation.values()) {
          cases.add(Arguments.of(cause, replacementCount, continuation));
        }
      }
    }
    return cases;
  }

  private void resetPartialTask(TaskId partial) {
    job.getInputLog().deleteRecordsBefore(1);
    Damage.loseState(job.simulation, partial, /* deletesObjects= */ false);
    job.simulation.runFor(3 * SECOND);
    long endOffset = job.getInputLog().getEndOffset();

    storeGaps(
        List.of(
            AcceptedGap.ofReceivers(
                SOURCE, List.of(partial), 0, endOffset, Diagnosis.Kind.STATE_LOST, 1),
            AcceptedGap.ofReceivers(
                TaskId.ofSource(1), List.of(partial), 0, 0, Diagnosis.Kind.STATE_LOST, 1)),
        Map.of(partial.pack(), 1));

    job.runUntilRunning(partial);
  }

  private void restartAllTasks() {
    job.simulation.runFor(5 * SECOND);
    job.restartTasks(job.simulation.getTopology().listTasks().toArray(TaskId[]::new));
    job.assertConverges();
  }

  private static AcceptedGap createSourceGap(long readOffset, long toOffset) {
    return new AcceptedGap(
        SOURCE,
        List.of(),
        0,
        readOffset,
        toOffset,
        Diagnosis.Kind.DELETED,
        1,
        null,
        null,
        null,
        null);
  }

  private void storeGaps(List<AcceptedGap> gaps, Map<Integer, Integer> rebuildCounts) {
    JobTopology topology = job.simulation.getTopology();
    JobTopology repaired =
        topology.withRepairs(
            topology.input().topicId(), topology.results(), new Repairs(gaps, rebuildCounts));
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .repairJob(
                        new RepairPlan(
                            topology,
                            repaired,
                            coordinator.getQueries().listFailures(topology.name())),
                        Callback.of(
                            result -> {},
                            failure -> {
                              throw new AssertionError(failure);
                            })));
  }

  private long getLastResultVersion() {
    return job.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, job.key);
  }
}
