package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only keys with outstanding markers depend on partial tasks (R7 to R9). */
class MarkerScheduleTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final long OUTAGE_NANOS = 20 * SECOND;
  private static final long MINUTE_MILLIS = 60_000;
  private static final long WINDOW_MILLIS =
      SimulationContext.START_WALL_MILLIS - 1440 * MINUTE_MILLIS;

  private ScriptedJob job = new ScriptedJob();
  private boolean hasWindows;
  private int keyCount;

  /** From where a restarted owner learns that a key was split. */
  enum MarkerOrigin {
    REPLAY,
    BACKFILL,
    CHECKPOINT,
    FALLBACK_CHECKPOINT
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unsplitKeyRecoversWhileAllPartialTasksAreDown(boolean hasRetention) {
    if (hasRetention) {
      createJobWithRetention();
    }
    KeyHistory unsplitKey = createKeyOfOwner();
    produceEvents(1, unsplitKey, 2);
    job.simulation.runFor(3 * SECOND);

    holdPartialTasks();
    job.restartTasks(job.owner);
    produceEvents(1, unsplitKey, 1);
    job.simulation.runFor(SECOND);

    assertIsPublished(unsplitKey);
    assertThat(job.getState(job.owner)).isEqualTo(TaskState.RUNNING);
    assertThat(job.getMetric(job.owner, TaskMetric.COMPLETE_THROUGH_MILLIS)).isPositive();
    job.assertConverges();
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheSplitKeyWaitsForItsPartialTask(MarkerOrigin origin) {
    restartOwnerWithoutPublishedSplitEvents(origin);
    KeyHistory unsplitKey = createKeyOfOwner();
    produceEvents(1, unsplitKey, 1);
    // This event queues the split key's row for the sink, with a lower version than the topic has.
    produceEvents(1, job.key, 1);
    job.simulation.runFor(2 * SECOND);

    assertIsPublished(unsplitKey);
    assertThat(job.readKey(job.getLoop(job.owner), unsplitKey).result().completeThroughMillis())
        .isGreaterThan(SimulationContext.START_WALL_MILLIS + job.getNanos() / MILLISECOND - 1000);
    assertThat(job.readKey(job.getLoop(job.owner)).result().status())
        .isEqualTo(ReadResult.Status.UNAVAILABLE);
    job.assertConverges();
  }

  /** The late snapshot changes the slot, but the topic has that version already (R10). */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateSnapshotRepeatsNoRowInTheTopic(boolean restartsAgain) {
    restartOwnerWithoutPublishedSplitEvents(MarkerOrigin.REPLAY);
    for (int round = 0; round < 3; round++) {
      job.produceColdEvents(1, 40);
      job.simulation.runFor(2 * SECOND);
    }
    if (restartsAgain) {
      job.restartTasks(job.owner, job.sink);
    }

    job.assertConverges();
  }

  @Test
  void firstEpochWithholdsNoKey() {
    job =
        new ScriptedJob(
            options ->
                options.beforeSubmission =
                    simulation -> {
                      KeyHistory key = simulation.getProducer().getEventKey(0, "celebrity");
                      for (int index = 0; index < 3 * BLOCK_SIZE; index++) {
                        simulation.getProducer().produceEvent(0, List.of(key), false);
                      }
                      var interceptor = simulation.getNetwork().getInterceptor();
                      // The owner gets the markers of partition 0 before the head of partition 1.
                      var heads =
                          interceptor.holdItems(
                              packet ->
                                  ScriptedJob.containsMessage(
                                      packet,
                                      header -> header.sender().equals(TaskId.ofSource(1))));
                      var snapshots =
                          interceptor.holdItems(
                              packet ->
                                  ScriptedJob.containsMessage(
                                      packet,
                                      header ->
                                          header.type() == MessageType.ROW_FRAME
                                              && header.sender().kind() == TaskKind.PARTIAL));
                      simulation.getContext().scheduler().schedule(2 * SECOND, heads::releaseItems);
                      simulation
                          .getContext()
                          .scheduler()
                          .schedule(10 * SECOND, snapshots::releaseItems);
                    });

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(BLOCK_SIZE);
    job.assertConverges();
  }

  @Test
  void sinkKeepsItsCommitIntervalWhileAKeyIsWithheld() {
    long normalCount = countTransactionsUnderLoad();
    restartOwnerWithoutPublishedSplitEvents(MarkerOrigin.REPLAY);

    assertThat(countTransactionsUnderLoad()).isLessThan(normalCount * 3 / 2);
    job.assertConverges();
  }

  @Test
  void exportWaitsForTheSplitKey() {
    restartOwnerWithoutPublishedSplitEvents(MarkerOrigin.REPLAY);
    ExportClient export = new ExportClient(job.simulation, job.owner);
    export.requestPage();
    job.simulation.runFor(5 * SECOND);

    assertThat(export.getPassCount()).isZero();
    job.assertConverges();
    export.runUntilPassEnds();
  }

  @Test
  void keyThatHasCooledDoesNotWait() {
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.simulation.runFor(3 * SECOND);
    job.produceColdEvents(1, 1);
    job.simulation.runFor(3 * SECOND);

    holdPartialTasks();
    job.restartTasks(job.owner);
    job.simulation.runFor(SECOND);

    assertIsPublished(job.key);
    assertThat(job.readKey(job.getLoop(job.owner)).result().candidateMask()).isEqualTo(0b11);
    job.assertConverges();
  }

  @Test
  void markerAfterTheBarrierWithholdsNothingButHoldsBackCompleteThrough() {
    holdPartialTasks();
    job.restartTasks(job.owner);
    job.simulation.runFor(3 * SECOND);
    long earlierMillis = job.getMetric(job.owner, TaskMetric.COMPLETE_THROUGH_MILLIS);
    job.produceKeyEvents(2 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);

    var read = job.readKey(job.getLoop(job.owner));
    assertThat(read.row().version()).isEqualTo(BLOCK_SIZE);
    assertThat(read.result().completeThroughMillis())
        .isBetween(earlierMillis, earlierMillis + 2000);
    job.assertConverges();
  }

  @Test
  void allKeysWaitAfterMoreMarkersThanTheLimit() {
    restartOwnerWithoutPublishedSplitEvents(MarkerOrigin.REPLAY);
    // Each key fills two blocks, and is split in the second, so all go to one candidate.
    for (int index = 0; index < 1050; index++) {
      produceEvents(1, createKeyOfOwner(), 2 * BLOCK_SIZE);
    }
    job.simulation.runFor(10 * SECOND);
    job.restartTasks(job.owner);
    job.simulation.runFor(2 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.CATCHING_UP);
    job.assertConverges();
  }

  @Test
  void ownerWhoseMarkersAreLostWithTheInputStaysStopped() {
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset());
    Damage.loseState(job.simulation, job.owner, false);
    job.simulation.runUntil("the owner fails", () -> job.getState(job.owner) == TaskState.FAILED);
    RepairOutcomes.assertRefused(job, job.owner, Diagnosis.Kind.STATE_LOST);
    job.assertKeyStaysUnavailable(SECOND);
    RepairOutcomes.assertNewJobIsExact(job, Diagnosis.Kind.DELETED);
  }

  @Test
  void edgesAreOpenOnlyWhileAKeyIsSplit() {
    assertThat(countEdgeMessages()).isZero();
    for (int round = 0; round < 2; round++) {
      job.produceKeyEvents(2 * BLOCK_SIZE - 1);
      job.readUntilKeyIsCurrent();
      assertThat(countEdgeMessages()).isPositive();
      job.produceKeyEvents(1);
      assertThat(countEdgeMessages()).isZero();
      assertIsPublished(job.key);
    }
    job.assertConverges();
  }

  @Test
  void edgeClosesAlthoughItsLastStatusIsLost() {
    job.produceKeyEvents(2 * BLOCK_SIZE);
    job.simulation.runFor(500 * MILLISECOND);
    var statuses = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));
    job.simulation.runFor(6 * SECOND);
    statuses.dropItems();

    assertThat(countEdgeMessages()).isZero();
    job.assertConverges();
  }

  @Test
  void edgeClosesWhenItsOwnerMovesWithoutMarkers() {
    job.produceKeyEvents(2 * BLOCK_SIZE);
    job.simulation.runFor(2 * SECOND);
    var statuses = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));
    job.produceColdEvents(1, 1);
    job.simulation.runFor(4 * SECOND);
    job.faults.crashNode(job.getMachine(job.owner), false);
    statuses.dropItems();

    assertThat(countEdgeMessages()).isZero();
    job.assertConverges();
  }

  @Test
  void edgesOfAViewWithARetentionCloseAfterEachStepOfTheHorizon() {
    createJobWithRetention();
    produceEvents(0, job.key, 3 * BLOCK_SIZE);
    job.simulation.runFor(5 * SECOND);
    expireWindow();
    assertThat(countEdgeMessages()).isZero();

    // Only the marker of the expired key makes the owner ask for the late events of the second
    // block.
    produceEvents(0, job.key, 2 * BLOCK_SIZE);
    assertThat(countEdgeMessages()).isZero();
    assertThat(job.getMetric(job.owner, TaskMetric.EXPIRED_EVENTS)).isEqualTo(2L * BLOCK_SIZE);
    job.assertConverges();
  }

  @Test
  void ownerSubscribesToANewEpochOfAPartialTask() {
    createJobWithRetention();
    assertThat(countEdgeMessages()).isZero();
    var statuses = job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner));

    job.restartTasks(job.partials.get(0));
    job.runUntilHeld(statuses);

    statuses.releaseItems();
    assertThat(countEdgeMessages()).isZero();
    job.assertConverges();
  }

  private enum BackupState {
    CURRENT,
    DELETED,
    OUTDATED
  }

  @ParameterizedTest
  @EnumSource
  void outdatedCheckpointOfAnOwnerReturnsNoExpiredWindow(BackupState backupState) {
    boolean hasBackup = backupState == BackupState.CURRENT;
    createJobWithRetention(options -> options.backupIntervalNanos = 2 * SECOND);
    produceEvents(0, job.key, 1);
    job.simulation.runFor(5 * SECOND);
    Map<String, byte[]> outdatedObjects = job.copyObjects(job.owner);
    var bucket = job.simulation.getBucket();
    String backupPrefix = job.simulation.getTopology().getBackupPrefix(job.owner);
    if (backupState == BackupState.OUTDATED) {
      assertThat(bucket.listObjects(backupPrefix)).isNotEmpty();
      for (var object : bucket.listObjects(backupPrefix)) {
        outdatedObjects.put(
            object.name(), bucket.findObject(object.name()).orElseThrow().content());
      }
    }
    expireWindow();

    holdPartialTasks();
    job.faults.restartTask(job.owner, 2 * SECOND);
    job.simulation.runFor(SECOND);
    if (!hasBackup) {
      bucket.listObjects(backupPrefix).forEach(object -> bucket.deleteObject(object.name()));
    }
    Damage.loseState(job.simulation, job.owner, true);
    outdatedObjects.forEach(bucket::putObject);
    new RepairOperator(job.simulation, job.simulation.getContext().random(), !hasBackup)
        .startRepairing();
    job.simulation.runFor(10 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner), getRowKey(job.key)).result().status())
        .isEqualTo(hasBackup ? ReadResult.Status.EXPIRED : ReadResult.Status.UNAVAILABLE);
    if (hasBackup) {
      job.assertConverges();
    } else {
      job.simulation.runFor(OUTAGE_NANOS);
      assertThat(job.getState(job.owner)).isEqualTo(TaskState.FAILED);
    }
  }

  /** Leaves the partial tasks down, with events that only the owner's last epoch has published. */
  private void restartOwnerWithoutPublishedSplitEvents(MarkerOrigin origin) {
    boolean isMarkerStored =
        origin == MarkerOrigin.CHECKPOINT || origin == MarkerOrigin.FALLBACK_CHECKPOINT;
    job.produceKeyEvents(BLOCK_SIZE + (isMarkerStored ? 1 : 0));
    job.simulation.runFor(4 * SECOND);
    job.produceColdEvents(0, 1);
    job.simulation.runFor(4 * SECOND);
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(3);
    job.simulation.runFor(SECOND);
    assertIsPublished(job.key);

    holdPartialTasks();
    if (origin == MarkerOrigin.BACKFILL) {
      job.simulation.runFor(2 * SECOND);
      job.restartTasks(ScriptedJob.SOURCE);
    } else if (origin == MarkerOrigin.FALLBACK_CHECKPOINT) {
      assertThat(job.faults.corruptNewestCheckpoint(job.owner)).isTrue();
      job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    }
    job.restartTasks(job.owner);
    ownerPuts.dropItems();
  }

  private void createJobWithRetention() {
    createJobWithRetention(options -> {});
  }

  private void createJobWithRetention(Consumer<ScriptedJob.Options> customizer) {
    hasWindows = true;
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = WINDOW_MILLIS;
              customizer.accept(options);
            });
  }

  private void expireWindow() {
    for (int index = 0; index < 2 * BLOCK_SIZE; index++) {
      job.simulation
          .getProducer()
          .produceEvent(
              index % 2, List.of(createKeyOfOwner()), false, WINDOW_MILLIS + 60 * MINUTE_MILLIS);
    }
    job.simulation.runFor(30 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner), getRowKey(job.key)).isExpired()).isTrue();
  }

  private void holdPartialTasks() {
    job.partials.forEach(partial -> job.faults.restartTask(partial, OUTAGE_NANOS));
    job.simulation.runFor(200 * MILLISECOND);
  }

  private KeyHistory createKeyOfOwner() {
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    KeyHistory key;
    do {
      key = job.simulation.getProducer().getEventKey(0, "other-" + keyCount++);
    } while (!router.getOwner(0, getRowKey(key).encodeKey()).equals(job.owner));
    return key;
  }

  private KeyHistory getRowKey(KeyHistory eventKey) {
    return hasWindows
        ? job.simulation.getProducer().getWindowKey(eventKey, WINDOW_MILLIS)
        : eventKey;
  }

  private void produceEvents(int partition, KeyHistory key, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      job.simulation.getProducer().produceEvent(partition, List.of(key), false, WINDOW_MILLIS);
    }
  }

  /** Asserts that the result topic, and then a read, have all events of the key. */
  private void assertIsPublished(KeyHistory eventKey) {
    KeyHistory key = getRowKey(eventKey);
    assertThat(job.simulation.getCheckers().getForwardOnly().getHighestVersion(key))
        .isEqualTo(key.getEvents().size());
    assertThat(job.readKey(job.getLoop(job.owner), key).row().version())
        .isEqualTo(key.getEvents().size());
  }

  private long countTransactionsUnderLoad() {
    long initialCount = job.getMetric(job.sink, TaskMetric.TRANSACTIONS);
    for (int round = 0; round < 200; round++) {
      job.produceColdEvents(1, 4);
      job.simulation.runFor(10 * MILLISECOND);
    }
    return job.getMetric(job.sink, TaskMetric.TRANSACTIONS) - initialCount;
  }

  /**
   * Lets unused edges close, and then counts the messages between owners and partial tasks in 5 s.
   */
  private long countEdgeMessages() {
    job.simulation.runFor(8 * SECOND);
    List<MessageHeader> headers = new ArrayList<>();
    var observer =
        job.simulation
            .getNetwork()
            .getInterceptor()
            .holdItems(
                packet -> {
                  if (packet.traffic() == SimulatedNetwork.Traffic.DATA) {
                    PacketFormat.readMessages(
                        packet.content(), message -> headers.add(message.header()));
                  }
                  return false;
                });
    job.simulation.runFor(5 * SECOND);
    observer.stopMatching();
    return headers.stream().filter(MarkerScheduleTest::isOnPartialEdge).count();
  }

  private static boolean isOnPartialEdge(MessageHeader header) {
    return (header.type() == MessageType.ROW_FRAME && header.sender().kind() == TaskKind.PARTIAL)
        || (header.type() == MessageType.ROW_STATUS
            && header.sender().kind() == TaskKind.AGGREGATE);
  }
}
