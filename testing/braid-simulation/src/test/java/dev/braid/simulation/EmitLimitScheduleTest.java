package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A successor's head must cover all that was sent, whatever became of the PUT of an emit limit
 * (R7).
 */
class EmitLimitScheduleTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  @Test
  void emitLimitThatLandsAfterTheNextEpochHasPassedItIsNotTrusted() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.backlogThresholdOffsets = 4;
              options.maxFetchOffsetCount = 2;
              options.checkpointIntervalNanos = 600 * SECOND;
            });
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    var limitPut = job.holdStoreRequests(SOURCE, "put", "");
    for (int round = 0; round < 40; round++) {
      job.produceKeyEvents(1);
      job.produceColdEvents(0, BLOCK_SIZE - 1);
    }
    job.runUntilHeld(limitPut);
    job.restartTasks(SOURCE);
    fetches.releaseItems();
    job.readUntilKeyIsCurrent();
    limitPut.releaseItems();
    job.simulation.runFor(100 * MILLISECOND);
    assertThat(job.faults.listCheckpoints(SOURCE)).hasSize(1);
    job.restartTasks(SOURCE, job.owner);
    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void sourceReadsItsBacklogWhileTheClusterStateCannotBeWritten() {
    ScriptedJob job = createLaggingJob();
    job.faults.disturbStore(
        "refuse writes of the cluster state",
        RemoteService.ServiceFault.ofOutage(
            request ->
                request.target().equals("cluster/state") && !request.operation().startsWith("get")),
        60 * SECOND);
    job.produceKeyEvents(600);

    job.simulation.runFor(15 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isEqualTo(600);
  }

  @Test
  void limitBindsAlthoughItsPutSeemedToFail() {
    ScriptedJob job = createLaggingJob();
    job.faults.disturbStore(
        "lose the replies to PUTs",
        new RemoteService.ServiceFault(
            request -> request.operation().equals("put"),
            1,
            List.of(RemoteService.Effect.REPLY_LOST)),
        5 * SECOND);
    job.produceKeyEvents(600);
    assertStopsAtLimitAndRecovers(job);
  }

  @Test
  void raisedLimitCountsOnlyOnceItsCheckpointIsConfirmed() {
    ScriptedJob job = createLaggingJob();
    job.produceKeyEvents(600);
    job.simulation.runUntil(
        "a limit is stored", () -> !job.faults.listCheckpoints(SOURCE).isEmpty());
    job.faults.disturbStore(
        "refuse PUTs",
        RemoteService.ServiceFault.ofOutage(request -> request.operation().equals("put")),
        5 * SECOND);
    assertStopsAtLimitAndRecovers(job);
  }

  @Test
  void limitOfARestartedSourceCoversItsHeadAndNotOnlyItsPosition() {
    ScriptedJob job = createLaggingJob();
    for (int round = 0; round < 4; round++) {
      job.produceKeyEvents(50);
      job.readUntilKeyIsCurrent();
    }
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    job.restartTasks(SOURCE);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, 200);
    job.runUntilCheckpoint(SOURCE);

    job.restartTasks(SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    fetches.releaseItems();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
  }

  @Test
  void limitInAFallbackCheckpointIsNotTrusted() {
    ScriptedJob job = createLaggingJob();
    job.produceKeyEvents(700);
    job.runUntilCheckpoint(SOURCE);
    job.runUntilCheckpoint(SOURCE);
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    job.simulation.runFor(2 * SECOND);

    assertThat(job.faults.corruptNewestCheckpoint(SOURCE)).isTrue();
    job.restartTasks(SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    puts.dropItems();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  @Test
  void limitFromBeforeBothRetainedCheckpointsIsNotTrusted() {
    ScriptedJob job = createLaggingJob();
    job.holdStoreRequests(SOURCE, "delete", "");
    job.produceKeyEvents(700);
    for (int count = 0; count < 3; count++) {
      job.runUntilCheckpoint(SOURCE);
    }
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    job.simulation.runFor(2 * SECOND);

    job.copyObjects(SOURCE).keySet().stream()
        .skip(1)
        .forEach(job.simulation.getBucket()::corruptObject);
    job.restartTasks(SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    puts.dropItems();

    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  static ScriptedJob createLaggingJob() {
    return createLaggingJob(/* deletionGraceNanos= */ 100 * MILLISECOND);
  }

  static ScriptedJob createLaggingJob(long deletionGraceNanos) {
    return new ScriptedJob(
        options -> {
          options.store = new StoreSettings(64 << 20, 2048, 128, deletionGraceNanos);
          options.backlogThresholdOffsets = 100;
          options.maxFetchOffsetCount = 1;
          options.checkpointIntervalNanos = 600 * SECOND;
        });
  }

  private static void assertStopsAtLimitAndRecovers(ScriptedJob job) {
    job.simulation.runFor(2 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version()).isPositive();
    job.restartTasks(SOURCE, job.owner, job.partials.get(0), job.partials.get(1));
    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(job.countPath("restore of an emit limit")).isOne();
  }
}
