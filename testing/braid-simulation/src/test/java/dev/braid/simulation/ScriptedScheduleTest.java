package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Interleavings that broke earlier drafts of the protocol, and that random search rarely reaches.
 */
class ScriptedScheduleTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  @Test
  void receiverThatIsOutOfCreditAndThenRestartsSkipsNoOffset() {
    ScriptedJob job = new ScriptedJob(options -> options.creditBytes = 1);
    var credits = job.holdPackets(MessageType.DELTA_STATUS, List.of(job.owner));
    job.runWithLoad(2 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isLessThan(20);
    job.restartTasks(job.owner);
    job.runWithLoad(SECOND);
    credits.releaseItems();
    job.assertConverges();
  }

  @Test
  void droppedLastRowOfACooledKeyIsSentAgain() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(2 * BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    var rows = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.produceKeyEvents(1);
    job.produceColdEvents(0, 3 * BLOCK_SIZE);
    job.simulation.runFor(SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(2 * BLOCK_SIZE);
    rows.dropItems();
    job.assertConverges();
  }

  @Test
  void sourceThatCheckpointedInMidBlockRoutesAlikeAfterKafkaDeletedThatBlock() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(BLOCK_SIZE - 2);
    job.runUntilInputIsDeleted();
    var sourcePuts = job.holdStoreRequests(SOURCE, "put", "");
    var ownerPuts = job.holdStoreRequests(job.owner, "put", "");
    job.produceColdEvents(0, 2);
    job.produceKeyEvents(BLOCK_SIZE);
    job.readUntilKeyIsCurrent();
    job.restartTasks(SOURCE, job.owner);
    sourcePuts.dropItems();
    ownerPuts.dropItems();
    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner)).result().candidateMask()).isNotZero();
  }

  @Test
  void keyThatChangedWhileItsSinkWasDownSurvivesACheckpointAndCrashOfItsOwner() {
    ScriptedJob job = new ScriptedJob();
    job.faults.restartTask(job.sink, 10 * SECOND);
    job.simulation.runFor(10 * MILLISECOND);
    job.produceKeyEvents(1);
    job.runUntilInputIsDeleted();
    job.restartTasks(job.owner);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.HELD);
    job.assertConverges();
  }

  @Test
  void restartedSinkFindsARowThatLiesFarBackInItsPartition() {
    ScriptedJob job = new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    job.produceKeyEvents(1);
    for (int round = 0; round < 10; round++) {
      job.simulation.runFor(500 * MILLISECOND);
      job.produceColdEvents(0, 200);
    }
    job.assertConverges();
    var rows = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.restartTasks(job.owner);
    job.runUntilRunning(job.owner);
    job.restartTasks(job.sink);
    rows.dropItems();
    job.simulation.runFor(3 * SECOND);
    job.assertConverges();
    assertThat(job.countPath("result records scanned by a sink")).isGreaterThan(500);
  }

  @Test
  void pausedSinkThatFencesItsSuccessorCostsNoRow() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    var lateInitialization = job.holdKafkaRequests(job.sink, "initialize");
    job.restartTasks(job.sink);
    job.runUntilHeld(lateInitialization);
    lateInitialization.stopMatching();
    job.faults.pauseNode(job.getMachine(job.sink), 6 * SECOND);
    job.runWithLoad(5 * SECOND);
    assertThat(job.getEpoch(job.sink)).isEqualTo(3);
    var commit = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.runUntilHeld(commit);
    lateInitialization.releaseItems();
    job.runWithLoad(SECOND);
    commit.releaseItems();
    job.runWithLoad(SECOND);
    job.assertConverges();
    assertThat(job.countPath("result producer fenced")).isPositive();
  }

  @Test
  void checkpointThatIsNeverStoredIsNotAcknowledged() {
    ScriptedJob job = new ScriptedJob();
    var puts = job.holdStoreRequests(job.owner, "put", "");
    job.runWithLoad(5 * SECOND);

    job.restartTasks(job.owner);
    puts.dropItems();

    job.assertConverges();
  }

  @Test
  void putThatHangsAcrossARestartOverwritesNothing() {
    ScriptedJob job = new ScriptedJob();
    var hangingPut = job.holdStoreRequests(job.owner, "put", "");
    job.produceKeyEvents(1);
    job.runUntilHeld(hangingPut);
    hangingPut.stopMatching();
    job.restartTasks(job.owner);
    job.runWithLoad(SECOND);
    job.runUntilInputIsDeleted();
    hangingPut.releaseItems();
    job.simulation.runFor(100 * MILLISECOND);
    job.restartTasks(job.owner);
    job.assertConverges();
    assertThat(job.listStoreRequests(job.owner, "put")).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void taskWhoseAcknowledgedCheckpointIsCorruptFallsBack(TaskKind kind) {
    ScriptedJob job = new ScriptedJob(options -> options.backupIntervalNanos = SECOND);
    TaskId task = kind == TaskKind.AGGREGATE ? job.owner : new TaskId(kind, 0, 0);
    job.simulation.getMonitor().enableRetention();
    job.runWithLoad(4 * SECOND);
    job.runUntilCheckpoint(task);
    var puts = job.holdStoreRequests(task, "put", "");
    job.runWithLoad(2 * SECOND);
    assertThat(job.getInputLog().getStartOffset()).isPositive();
    assertThat(job.faults.corruptNewestCheckpoint(task)).isTrue();
    job.getLoop(task).getWorker().getDisk().eraseFiles();
    job.restartTasks(task);
    puts.dropItems();
    job.assertConverges();
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  @Test
  void partialTaskThatNeverSawAHotKeyRecoversAfterRetention() {
    ScriptedJob job = new ScriptedJob();
    job.produceColdEvents(0, 5 * BLOCK_SIZE);
    job.runUntilInputIsDeleted();
    assertThat(job.getMetric(job.partials.get(0), TaskMetric.DELTAS_APPLIED)).isZero();
    job.restartTasks(job.partials.get(0), SOURCE);
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.assertConverges();
  }

  @Test
  void sourceThatDiesBeforeItsFirstCheckpointHasKeptRetentionBack() {
    ScriptedJob job = new ScriptedJob();
    var sourcePuts = job.holdStoreRequests(SOURCE, "put", "");
    job.simulation.getMonitor().enableRetention();
    job.runWithLoad(6 * SECOND);
    assertThat(job.getInputLog().getStartOffset()).isZero();
    job.restartTasks(SOURCE, job.owner);
    sourcePuts.dropItems();
    job.assertConverges();
  }

  @Test
  void resentSlotIsNoChangeWhenOwnerAndSinkRestartTogether() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, 200);
    job.runUntilInputIsDeleted();
    job.assertConverges();
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    var downloads = job.holdStoreRequests(job.owner, "getRange", "");
    job.restartTasks(job.owner, job.sink);
    job.simulation.runFor(SECOND);
    downloads.releaseItems();
    job.simulation.runFor(3 * SECOND);
    job.assertConverges();
    assertThat(job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN)).isZero();
  }

  @Test
  void outputOfACompactionThatOutlastsTheGracePeriodIsKept() {
    ScriptedJob job =
        new ScriptedJob(options -> options.store = new StoreSettings(64 << 20, 512, 64, 0));
    job.simulation.getMonitor().enableRetention();
    // Checkpoints fit in one object, so a run object is compaction output. The first one is stored.
    String prefix = job.simulation.getTopology().getStoragePrefix(job.owner);
    List<String> segmentNames = new ArrayList<>();
    var laterSegments =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(
                request -> {
                  if (!request.operation().equals("put")
                      || !request.target().startsWith(prefix)
                      || !request.target().endsWith(".run")) {
                    return false;
                  }
                  segmentNames.add(request.target());
                  return segmentNames.size() > 1
                      && haveSameCheckpointId(
                          segmentNames.get(segmentNames.size() - 2), request.target());
                });
    for (int round = 0; round < 100 && laterSegments.getHeldCount() == 0; round++) {
      job.produceColdEvents(0, 4);
      job.simulation.runFor(SECOND);
    }
    assertThat(laterSegments.getHeldCount()).isPositive();
    long checkpointCount = job.getMetric(job.owner, TaskMetric.CHECKPOINTS);
    job.runWithLoad(4 * SECOND, SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.CHECKPOINTS)).isGreaterThan(checkpointCount + 2);
    laterSegments.releaseItems();
    job.runWithLoad(4 * SECOND, SECOND);
    // Otherwise a replay of all input would replace a lost run.
    job.getInputLog().deleteRecordsBefore(1);
    job.faults.crashCluster();
    job.assertConverges();
  }

  private static boolean haveSameCheckpointId(String firstSegment, String secondSegment) {
    return secondSegment.startsWith(firstSegment.substring(0, firstSegment.lastIndexOf('-')));
  }
}
