package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.repair.RepairPlan;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.simulation.kafka.ResultLogs;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.testsupport.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A result partition loses the last row of a window that has expired, which must be reported. */
class ExpiredRowLossTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long START_MILLIS =
      SimulationContext.START_WALL_MILLIS - 1_440 * MINUTE_MILLIS;

  private ScriptedJob job;
  private ResultLogs logs;

  @BeforeEach
  void startJob() {
    startJob(1);
  }

  private void startJob(int resultPartitionCount) {
    job =
        new ScriptedJob(
            options -> {
              options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
              options.windowStartMillis = START_MILLIS;
              options.sinkTaskCount = 1;
              options.resultPartitionCount = resultPartitionCount;
            });
    logs = job.simulation.getKafka().getResultLogs(job.simulation.getTopology(), job.sink);
  }

  @Test
  void partitionWithoutARowOfAnExpiredWindowReportsNoLoss() {
    startJob(16);
    // All windows of one key have the same partition.
    KeyHistory otherKey = job.simulation.getProducer().getEventKey(0, "other");
    job.simulation.getProducer().produceEvent(0, List.of(otherKey), false, getEndMillis(9));
    job.simulation.runFor(SECOND);
    int partition =
        IntStream.range(0, 16)
            .filter(index -> logs.getEndOffset(index) > 0)
            .findAny()
            .orElseThrow();
    long endOffset = logs.getEndOffset(partition);
    writeWindow(0);
    assertThat(logs.getEndOffset(partition))
        .as("the later window's partition")
        .isEqualTo(endOffset);
    expireWindow(0);

    ResultPartitionFaults.truncatePartition(
        job.simulation, job.sink, partition, logs.getEndOffset(partition));
    job.simulation.runFor(20 * SECOND);

    assertThat(listLosses()).isEmpty();
    job.assertConverges();
  }

  @Test
  void lossNamesItsWindowsAndLastsThroughRestartsUntilItIsAccepted() {
    long firstOffset = writeWindow(0);
    writeWindow(10);
    expireWindow(10);

    truncateAt(firstOffset);
    waitForLoss(10);
    List<ResultLoss> losses = listLosses();
    assertThat(losses).containsExactly(new ResultLoss(0, 0, getEndMillis(10), getEndMillis(18)));
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      job.faults.crashCluster();
      job.faults.healCluster();
      job.simulation.runFor(20 * SECOND);
      writeWindow(20);
      assertThat(listLosses()).isEqualTo(losses);
    }

    int ownerEpoch = job.getEpoch(job.owner);
    acceptLossAndConverge();
    assertThat(job.getEpoch(job.owner)).isEqualTo(ownerEpoch);
    job.restartTasks(job.owner);
    job.simulation.runFor(5 * SECOND);
    assertThat(job.simulation.getTopology().repairs().gaps()).hasSize(1);
  }

  @Test
  void lostRowOfAnExpiredWindowIsReported() {
    writeWindow(0);
    expireWindow(0);

    truncateAt(0);
    job.simulation.runFor(20 * SECOND);

    assertThat(listLosses()).isNotEmpty();
  }

  @Test
  void lossOfLiveWindowsAloneIsRepairedWithoutAReport() {
    writeWindow(0);
    long firstOffset = writeWindow(0);
    expireWindow(0);

    truncateAt(firstOffset);

    job.assertConverges();
    assertThat(listLosses()).isEmpty();
  }

  @Test
  void lowerTruncationBeforeAnyRowIsWrittenAgainExtendsTheLoss() {
    long firstOffset = writeWindow(0);
    writeWindow(10);
    expireWindow(10);
    var scans = job.holdKafkaRequests(job.sink, "scan");
    truncateAt(firstOffset);
    job.runUntilHeld(scans);
    waitForLoss(10);

    truncateAt(0);
    job.restartTasks(job.sink);
    scans.dropItems();

    waitForLoss(0);
    acceptLossAndConverge();
  }

  /** The first check finds only the last marker replaced, and that is one of a live window. */
  @Test
  void restoreWithTheSameLeaderEpochReportsTheWindowsFromItsDivergenceOn() {
    logs.enableMarkerChecksums();
    long firstOffset = writeWindow(0);
    writeWindow(10);
    expireWindow(10);
    long oldEndOffset = logs.getEndOffset(0);
    job.faults.restartTask(job.owner, 30 * SECOND);

    ResultPartitionFaults.restorePartition(job.simulation, job.sink, 0, oldEndOffset - firstOffset);
    while (logs.getEndOffset(0) <= oldEndOffset) {
      logs.appendMarker(0);
    }
    job.restartTasks(job.sink);
    job.simulation.runFor(60 * SECOND);

    assertThat(listLosses())
        .containsExactly(new ResultLoss(0, 0, getEndMillis(10), getEndMillis(18)));
    acceptLossAndConverge();
  }

  @Test
  void restoreWhoseReplacementsAreCompactedIsReported() {
    logs.enableMarkerChecksums();
    writeWindow(0);
    expireWindow(0);
    long oldEndOffset = logs.getEndOffset(0);
    job.faults.restartTask(job.owner, 30 * SECOND);

    ResultPartitionFaults.restorePartition(job.simulation, job.sink, 0, oldEndOffset);
    while (logs.getEndOffset(0) <= oldEndOffset) {
      logs.appendMarker(0);
    }
    logs.compactMarkers(0);
    job.restartTasks(job.sink);
    job.simulation.runFor(60 * SECOND);

    ExpectedFailure.expectFailure(
        "A restored result Kafka can hide the loss of expired rows",
        "not to be empty",
        () -> assertThat(listLosses()).isNotEmpty());
  }

  @Test
  void rebuiltOwnerFindsTheLoss() {
    writeWindow(0);
    expireWindow(0);
    Damage.loseState(job.simulation, job.owner, false);

    truncateAt(0);

    acceptLossAndConverge();
  }

  /** The owner's checkpoints of the seal still list the window's row as unconfirmed. */
  @Test
  void windowDoesNotExpireBeforeCheckpointsKnowWhereItsRowIs() {
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    writeWindow(0);
    writeWindow(10);
    job.simulation.runFor(15 * SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    frames.releaseItems();
    job.simulation.runFor(8 * SECOND);
    frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    job.restartTasks(job.owner);
    puts.dropItems();

    truncateAt(0);
    frames.releaseItems();
    expireWindow(0);

    startRepairing();
    job.assertConverges();
  }

  @Test
  void backupFromBeforeATruncationExpiresNoWindowWhoseRowIsLost() {
    String backupPrefix = job.simulation.getTopology().getBackupPrefix(job.owner);
    writeWindow(0);
    var backups =
        job.simulation
            .getBucket()
            .getService()
            .getInterceptor()
            .holdItems(request -> request.target().startsWith(backupPrefix));
    writeWindow(10);
    job.runUntilHeld(backups);
    var writes = job.holdKafkaRequests(job.sink, "produce");
    truncateAt(0);
    job.runUntilHeld(writes);

    backups.releaseItems();
    job.simulation.runFor(10 * SECOND);

    KeyHistory key = job.simulation.getProducer().getWindowKey(job.key, START_MILLIS);
    assertThat(job.readKey(job.getLoop(job.owner), key).isExpired()).isFalse();
    writes.releaseItems();
    expireWindow(0);
    job.assertConverges();
    assertThat(listLosses()).isEmpty();
  }

  /** Only the partial tasks know the horizon, and they report it after the sink's status. */
  @Test
  void successorFindsTheLossBeforeItAdoptsItsPredecessorsHorizon() {
    writeWindow(0);
    var backupPuts = job.holdBackupCheckpoints();
    writeWindow(10);
    job.simulation.runFor(40 * SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    backupPuts.releaseItems();
    expireWindow(0);
    job.simulation.runFor(3 * SECOND);
    var reports = job.holdPackets(MessageType.ROW_FRAME, job.partials);
    job.restartTasks(job.owner);
    puts.dropItems();
    puts = job.holdStoreRequests(job.owner, "put", ".checkpoint");

    truncateAt(0);
    var scans = job.holdKafkaRequests(job.sink, "scan");
    job.simulation.runFor(5 * SECOND);
    reports.releaseItems();
    job.simulation.runFor(3 * SECOND);
    puts.releaseItems();
    scans.dropItems();

    acceptLossAndConverge();
  }

  @Test
  void rewriteAfterAPrematureDeletionReportsTheExpiredWindows() {
    writeWindow(0);
    expireWindow(0);

    rebuildSink(job.simulation.getTopology().results().get(0).withPrematureDeletion(0, 1));

    waitForLoss(0);
    acceptLossAndConverge();
    expireWindow(10);
    rebuildSink(job.simulation.getTopology().results().get(0));
    assertThat(listLosses()).as("losses after a later, ordinary rewrite").isEmpty();
  }

  @Test
  void truncationBelowAnOrdinaryRewriteReportsTheExpiredWindows() {
    logs.enableMarkerChecksums();
    writeWindow(0);
    expireWindow(0);
    rebuildSink(job.simulation.getTopology().results().get(0));
    assertThat(listLosses()).as("losses after the rewrite").isEmpty();

    truncateAt(0);

    waitForLoss(0);
    acceptLossAndConverge();
  }

  private void rebuildSink(ResultTopic topic) {
    JobTopology topology = job.simulation.getTopology();
    Repairs repairs =
        new Repairs(
            topology.repairs().gaps(),
            Map.of(job.sink.pack(), topology.repairs().countRebuilds(job.sink) + 1));
    RepairPlan plan =
        new RepairPlan(
            topology,
            topology.withRepairs(topology.input().topicId(), List.of(topic), repairs),
            List.of());
    job.simulation.getCheckers().getScope().addTask(job.sink);
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .repairJob(plan, Callback.of(repaired -> {}, failure -> {})));
    job.runUntilEpoch(job.sink, job.getEpoch(job.sink) + 1);
    job.simulation.runFor(5 * SECOND);
  }

  private static long getEndMillis(int minute) {
    return START_MILLIS + (minute + 1) * MINUTE_MILLIS;
  }

  /** Gives the job's key events in that minute, and returns the result partition's end offset. */
  private long writeWindow(int minute) {
    for (int index = 0; index < 10; index++) {
      job.simulation
          .getProducer()
          .produceEvent(index % 2, List.of(job.key), false, getEndMillis(minute - 1));
    }
    job.simulation.runFor(5 * SECOND);
    return logs.getEndOffset(0);
  }

  private void expireWindow(int minute) {
    KeyHistory key = job.simulation.getProducer().getWindowKey(job.key, getEndMillis(minute - 1));
    for (int round = 0; !job.readKey(job.getLoop(job.owner), key).isExpired(); round++) {
      assertThat(round).as("rounds until the window has expired").isLessThan(10);
      writeWindow(minute + 10);
    }
  }

  private void truncateAt(long offset) {
    ResultPartitionFaults.truncatePartition(
        job.simulation, job.sink, 0, logs.getEndOffset(0) - offset);
  }

  private List<ResultLoss> listLosses() {
    List<ResultLoss> losses = new ArrayList<>();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getQueries()
                    .listFailures(job.simulation.getTopology().name())
                    .forEach(report -> losses.addAll(report.resultLosses())));
    job.simulation.runFor(SECOND / 10);
    return losses;
  }

  private void waitForLoss(int firstMinute) {
    for (int round = 0;
        listLosses().stream().noneMatch(loss -> loss.firstEndMillis() == getEndMillis(firstMinute));
        round++) {
      assertThat(round).as("rounds until the loss is reported").isLessThan(300);
    }
  }

  private void startRepairing() {
    new RepairOperator(job.simulation, job.simulation.getContext().random().split(), true)
        .startRepairing();
  }

  private void acceptLossAndConverge() {
    startRepairing();
    job.assertConverges();
    job.simulation.runFor(2 * SECOND);
    assertThat(job.countPath("loss of expired rows accepted")).isPositive();
    assertThat(listLosses()).isEmpty();
  }
}
