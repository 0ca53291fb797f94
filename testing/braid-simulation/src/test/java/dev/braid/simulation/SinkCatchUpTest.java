package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.fault.ResultPartitionFaults;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A fault in the middle of a large backlog repeats little of the sink's scan of its topic (R10).
 */
class SinkCatchUpTest {
  private static final int KEY_COUNT = 6000;
  private static final String SCANNED_RECORDS = "result records scanned by a sink";

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.sinkTaskCount = 1;
            options.resultPartitionCount = 1;
            options.spillRowCount = 16;
            options.maxFrameBytes = 200;
            options.store = new StoreSettings(1, 64 << 10, 1024, 0);
          });

  @Test
  void sinkThatRestartsInMidSpillSkipsTheConfirmedRecords() {
    spillAllKeys();

    for (int restart = 0; restart < 3; restart++) {
      runUntilRowsAreWritten(KEY_COUNT / 4);
      job.restartTasks(job.sink);
      job.runUntilRunning(job.owner);
    }

    job.assertConverges();
    assertThat(job.countPath(SCANNED_RECORDS)).isLessThan(KEY_COUNT / 20);
  }

  @Test
  void ownerThatRestartsInMidSpillNeedsOnlyTheRecordsSinceItsCheckpoint() {
    spillAllKeys();
    runUntilRowsAreWritten(KEY_COUNT / 3);
    job.produceKeyEvents(1);
    job.runUntilCheckpoint(job.owner);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isOne();

    job.restartTasks(job.owner, job.sink);

    job.assertConverges();
    assertThat(job.countPath(SCANNED_RECORDS)).isBetween(1L, KEY_COUNT / 4L);
  }

  @Test
  void rowsThatAReplaySpillsAreNotRepeatedAfterTheScanOfTheRestoredSpill() {
    ScriptedJob spillingJob =
        new ScriptedJob(
            options -> {
              options.spillRowCount = 4;
              // The replay takes many steps, so that most of its rows spill.
              options.maxFrameBytes = 1000;
              options.creditBytes = 2000;
            });
    var frames = spillingJob.holdPackets(MessageType.ROW_FRAME, List.of(spillingJob.owner));
    produceLongKeys(spillingJob, "stored");
    spillingJob.simulation.runFor(3 * SECOND);
    assertThat(spillingJob.getMetric(spillingJob.owner, TaskMetric.SPILLED_EDGES)).isPositive();
    var puts = spillingJob.holdStoreRequests(spillingJob.owner, "put", "");
    frames.releaseItems();
    produceLongKeys(spillingJob, "replayed");
    spillingJob.simulation.runFor(10 * SECOND);
    assertThat(spillingJob.getMetric(spillingJob.owner, TaskMetric.SPILLED_EDGES)).isZero();

    // Without a checkpoint of the successor, its first scan covers only the restored marks.
    spillingJob.restartTasks(spillingJob.owner);
    spillingJob.simulation.runFor(10 * SECOND);
    puts.dropItems();

    spillingJob.assertConverges();
  }

  @Test
  void overloadedEdgePinsFewRowsAndEndsItsSpillOnceTheInputSlows() {
    ScriptedJob busyJob =
        new ScriptedJob(
            options -> {
              options.sinkTaskCount = 1;
              options.resultPartitionCount = 1;
              options.spillRowCount = 400;
              options.maxFrameBytes = 200;
              options.store = new StoreSettings(512 << 10, 64 << 10, 1024, 0);
            });
    var producer = busyJob.simulation.getProducer();
    long maxLateRowCount = 0;
    for (int round = 0; round < 600; round++) {
      for (int index = 0; index < 40; index++) {
        producer.produceEvent(0, List.of(producer.getEventKey(0, round + "-" + index)), false);
      }
      busyJob.simulation.runFor(SECOND / 50);
      long rowCount = busyJob.getMetric(busyJob.owner, TaskMetric.UNCONFIRMED_ROWS);
      maxLateRowCount = round < 550 ? 0 : Math.max(maxLateRowCount, rowCount);
    }
    assertThat(busyJob.getMetric(busyJob.owner, TaskMetric.SPILLED_EDGES)).isOne();
    assertThat(maxLateRowCount).isBetween(1L, 200L);

    for (int round = 0; round < 1000; round++) {
      producer.produceEvent(0, List.of(producer.getEventKey(0, round + "-0")), false);
      busyJob.simulation.runFor(SECOND / 10);
    }

    assertThat(busyJob.getMetric(busyJob.owner, TaskMetric.SPILLED_EDGES)).isZero();
    busyJob.assertConverges();
  }

  @Test
  void longScanContinuesAfterEachFailureOfTheProducer() {
    loseLastRecords();

    for (int failure = 0; failure < 3; failure++) {
      failNextScanRequest();
    }

    job.assertConverges();
    assertThat(job.countPath(SCANNED_RECORDS)).isLessThan(KEY_COUNT * 11 / 10);
  }

  @Test
  void interruptedScanIsDiscardedIfThePartitionHasLostItsRecords() {
    loseLastRecords();
    failNextScanRequest();

    long endOffset =
        job.simulation
            .getKafka()
            .getResultLogs(job.simulation.getTopology(), job.sink)
            .getEndOffset(0);
    ResultPartitionFaults.truncatePartition(job.simulation, job.sink, 0, endOffset - 100);

    job.assertConverges();
  }

  @Test
  void longScanContinuesAfterARestartOfTheSink() {
    loseLastRecords();

    for (int restart = 0; restart < 3; restart++) {
      failNextScanRequest();
      job.restartTasks(job.sink);
    }

    job.assertConverges();
    long scannedCount = job.countPath(SCANNED_RECORDS);
    expectFailure(
        "A sink can repeat the scan of its topic",
        SCANNED_RECORDS,
        () -> assertThat(scannedCount).as(SCANNED_RECORDS).isLessThan(KEY_COUNT * 11 / 10));
  }

  private void spillAllKeys() {
    job.faults.restartTask(job.sink, 20 * SECOND);
    job.simulation.runFor(5 * SECOND);
    job.produceEvents(KEY_COUNT, 1);
  }

  private void runUntilRowsAreWritten(int rowCount) {
    job.simulation.runUntil(
        "the sink's epoch has written " + rowCount + " rows",
        () -> job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) >= rowCount);
  }

  /** Makes the sink scan its whole partition. */
  private void loseLastRecords() {
    job.produceEvents(KEY_COUNT, 1);
    job.assertConverges();
    ResultPartitionFaults.truncatePartition(job.simulation, job.sink, 0, 100);
  }

  /**
   * Lets one request of the long scan succeed, and holds the next until the sink initializes its
   * producer again.
   */
  private void failNextScanRequest() {
    long scannedCount = job.countPath(SCANNED_RECORDS);
    // The scan for the last input positions comes first, and reads at most four records.
    job.simulation.runUntil(
        "the long scan has read records", () -> job.countPath(SCANNED_RECORDS) > scannedCount + 4);
    var nextRequests = job.holdKafkaRequests(job.sink, "scan");
    var initializations = job.holdKafkaRequests(job.sink, "initialize");
    job.runUntilHeld(initializations);
    assertThat(job.countPath(SCANNED_RECORDS)).isGreaterThan(scannedCount);
    nextRequests.dropItems();
    initializations.releaseItems();
  }

  /** Long keys spill even while their sink takes rows. */
  private static void produceLongKeys(ScriptedJob target, String prefix) {
    var producer = target.simulation.getProducer();
    for (int index = 0; index < 200; index++) {
      producer.produceEvent(
          0, List.of(producer.getKey(0, prefix + index + "x".repeat(400))), false);
      target.simulation.runFor(SECOND / 100);
    }
  }
}
