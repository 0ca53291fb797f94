package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The sink path works with queues and buffers that hold only a few of the changed keys (R10). */
class SinkMemoryTest {
  private static final int KEY_COUNT = 200;
  private static final int SPILL_ROW_COUNT = 2;
  private static final String SCANNED_RECORDS = "result records scanned by a sink";

  /** A sink of this job holds the versions of four keys in memory. */
  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.spillRowCount = SPILL_ROW_COUNT;
            options.maxFrameBytes = 40;
            options.store = new StoreSettings(8 << 10, 2048, 128, 100 * MILLISECOND);
          });

  @Test
  void sinkThatRestartsInMidSpillFindsTheWrittenVersionsOnItsDisk() {
    restartOwnerAndSinkInMidSpill();

    job.assertConverges();
    assertThat(job.countPath(SCANNED_RECORDS)).isBetween(KEY_COUNT / 4L, (long) KEY_COUNT);
  }

  @Test
  void rowsOfAFailedOwnerStayUnsettledAfterItsSuccessorsFirstConfirmation() {
    var scans = job.holdKafkaRequests(job.sink, "scan");
    restartOwnerAndSinkInMidSpill();
    job.runUntilHeld(scans);
    job.runUntilRunning(job.owner);
    job.simulation.runFor(200 * MILLISECOND);
    var laterFrames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));
    scans.releaseItems();
    job.simulation.runFor(SECOND);

    job.restartTasks(job.sink);
    laterFrames.dropItems();

    job.assertConverges();
  }

  @Test
  void sinkWithoutAWorkingDiskScansOnceForEachFrame() {
    job.simulation
        .getCluster()
        .listWorkers()
        .forEach(worker -> worker.getDisk().failRequestsFor(3600 * SECOND));

    restartOwnerAndSinkInMidSpill();

    assertThat(job.simulation.runUntilConverged()).isTrue();
    assertThat(job.countPath(SCANNED_RECORDS)).isGreaterThan(KEY_COUNT);
  }

  @Test
  void lastingOverloadBoundsTheQueueAndTheNextScan() {
    for (int round = 0; round < 60; round++) {
      job.produceColdEvents(round % 2, KEY_COUNT);
      job.simulation.runFor(30 * MILLISECOND);
      assertThat(job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS)).isLessThan(KEY_COUNT / 4);
      job.simulation.runFor(500 * MILLISECOND);
      assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isOne();
    }
    long writtenCount = job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN);
    // Without an unconfirmed record, the successor would have nothing to scan.
    var confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));
    job.simulation.runUntil(
        "the sink writes a row",
        () -> job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) > writtenCount);

    job.restartTasks(job.sink);
    confirmations.dropItems();

    job.assertConverges();
    assertThat(job.countPath(SCANNED_RECORDS)).isPositive().isLessThan(writtenCount / 30);
  }

  @Test
  void spilledRowsReachTheTopicDuringAnOutageOfTheObjectStore() {
    job.faults.disturbStore(
        "store outage", RemoteService.ServiceFault.ofOutage(request -> true), 600 * SECOND);

    for (int round = 0; round < 3; round++) {
      job.produceColdEvents(0, KEY_COUNT);
      job.simulation.runUntil(
          "rows are spilled", () -> job.getMetric(job.owner, TaskMetric.SPILLED_EDGES) == 1);
      job.simulation.runUntil(
          "all rows are confirmed",
          () ->
              job.getMetric(job.owner, TaskMetric.SPILLED_EDGES) == 0
                  && job.getMetric(job.owner, TaskMetric.UNCONFIRMED_ROWS) == 0);
    }

    job.assertConverges();
  }

  @Test
  void replayedRowsKeepTheirScanOffsetAfterTheRestoredSpillIsSent() {
    job.faults.restartTask(job.sink, 10 * SECOND);
    job.simulation.runFor(5 * SECOND);
    job.produceColdEvents(0, KEY_COUNT / 10);
    job.simulation.runFor(SECOND);
    job.produceColdEvents(0, KEY_COUNT / 10);
    job.simulation.runFor(3 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isOne();
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceColdEvents(0, KEY_COUNT / 20);
    job.simulation.runFor(10 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isZero();
    job.faults.restartTask(job.sink, 8 * SECOND);
    job.faults.restartTask(ScriptedJob.SOURCE, 8 * SECOND);

    // The owner replays when its edge counts as stalled, so it marks the rows that are written.
    job.restartTasks(job.owner);
    checkpoints.dropItems();

    job.assertConverges();
    job.simulation.runFor(5 * SECOND);
  }

  @Test
  void sinkWithoutAWorkingDiskScansEachRecordOnce() {
    sinkWithoutAWorkingDiskScansOnceForEachFrame();

    long scannedCount = job.countPath(SCANNED_RECORDS);
    expectFailure(
        "A sink can repeat the scan of its topic",
        SCANNED_RECORDS,
        () -> assertThat(scannedCount).as(SCANNED_RECORDS).isLessThanOrEqualTo(KEY_COUNT));
  }

  private void restartOwnerAndSinkInMidSpill() {
    job.faults.restartTask(job.sink, 10 * SECOND);
    job.simulation.runFor(5 * SECOND);
    job.produceColdEvents(0, KEY_COUNT);
    job.simulation.runFor(3 * SECOND);
    // A later checkpoint would settle the written rows, so that the sink need not scan them.
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.simulation.runUntil(
        "a quarter of the rows is written",
        () -> job.getMetric(job.sink, TaskMetric.ROWS_WRITTEN) >= KEY_COUNT / 4);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isOne();
    job.restartTasks(job.owner, job.sink);
    checkpoints.dropItems();
  }
}
