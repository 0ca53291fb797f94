package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.PacketFormat;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.record.RecordLimits;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.workload.KeyHistory;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a source sends, stores and reports stays bounded and true, whatever its input. */
class SourceLimitTest {
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  @Test
  void framesStaySmallWithKeysOfTheMaximumLength() {
    ScriptedJob job = new ScriptedJob(options -> options.maxFetchOffsetCount = 100_000);
    IntSummaryStatistics frameBytes = new IntSummaryStatistics();
    job.simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            packet -> {
              if (packet.traffic() == SimulatedNetwork.Traffic.DATA) {
                PacketFormat.readMessages(
                    packet.content(),
                    message -> {
                      if (message.header().sender().equals(SOURCE)) {
                        frameBytes.accept(message.payload().getRemaining());
                      }
                    });
              }
              return false;
            });
    String padding = "x".repeat(RecordLimits.MAX_KEY_BYTES - 8);
    for (int index = 0; index < 1500; index++) {
      produceEvents(job, padding + index, 1);
    }
    job.assertConverges();

    assertThat(frameBytes.getMax()).isBetween(1 << 20, 6 << 20);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hotSetsDoNotAccumulateWhileAReceiverIsDown(boolean restartsSource) {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.maxHotSetCount = 10;
              options.bufferBudgetBytes = 8 << 10;
            });
    job.produceKeyEvents(ScriptedJob.BLOCK_SIZE + 3);
    job.runUntilInputIsDeleted();
    job.faults.restartTask(job.owner, 15 * SECOND);
    for (int round = 0; round < 300; round++) {
      produceEvents(job, "hot-" + round % 7, 2 * ScriptedJob.BLOCK_SIZE);
      job.simulation.runFor(SECOND / 30);
    }
    job.runUntilCheckpoint(SOURCE);

    assertThat(
            job.simulation
                .getBucket()
                .listObjects(job.simulation.getTopology().getStoragePrefix(SOURCE)))
        .allSatisfy(object -> assertThat(object.sizeBytes()).isLessThan(1000));
    if (restartsSource) {
      job.restartTasks(SOURCE);
    }
    job.assertConverges();
    assertThat(job.countPath("metric BACKFILLED_RECORDS")).isPositive();
  }

  @Test
  void restartedSourceReportsNoNegativeRetentionMargin() {
    ScriptedJob job = new ScriptedJob(options -> options.checkpointIntervalNanos = 5 * SECOND);
    job.produceKeyEvents(20);
    job.runUntilInputIsDeleted();
    job.runWithLoad(12 * SECOND, SECOND);

    job.restartTasks(SOURCE);
    job.runUntilRunning(SOURCE);
    job.simulation.runFor(SECOND);

    assertThat(job.getMetric(SOURCE, TaskMetric.RETENTION_MARGIN_OFFSETS)).isNotNegative();
    job.assertConverges();
  }

  @Test
  void marginStaysNonNegativeWhenASlowPartitionEntersTheNextBlock() {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(2 * ScriptedJob.BLOCK_SIZE - 2);
    job.runUntilInputIsDeleted();
    var sourcePuts = job.holdStoreRequests(SOURCE, "put", ".checkpoint");

    job.produceKeyEvents(4);
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getMetric(SOURCE, TaskMetric.RETENTION_MARGIN_OFFSETS)).isNotNegative();
    sourcePuts.releaseItems();
    job.assertConverges();
  }

  @Test
  void restartedSourceKeepsTheMarginThatAFallbackToItsOlderCheckpointNeeds() {
    ScriptedJob job = new ScriptedJob(options -> options.checkpointIntervalNanos = 5 * SECOND);
    TaskMetric margin = TaskMetric.RETENTION_MARGIN_OFFSETS;
    job.produceKeyEvents(2 * ScriptedJob.BLOCK_SIZE + 4);
    job.simulation.runFor(SECOND);
    // Otherwise the margin would keep all input, for tasks that have no backup.
    job.getInputLog().deleteRecordsBefore(1);
    job.simulation.runUntil("the source trims", () -> job.getMetric(SOURCE, margin) > 0);
    job.runUntilCheckpoint(SOURCE);
    assertThat(job.getMetric(SOURCE, margin)).isEqualTo(ScriptedJob.BLOCK_SIZE - 1);

    job.restartTasks(SOURCE);
    job.runUntilRunning(SOURCE);
    job.simulation.runFor(SECOND);

    assertThat(job.getMetric(SOURCE, margin)).isEqualTo(ScriptedJob.BLOCK_SIZE - 1);
    job.assertConverges();
  }

  private static void produceEvents(ScriptedJob job, String keyName, int eventCount) {
    KeyHistory key = job.simulation.getProducer().getKey(0, keyName);
    for (int index = 0; index < eventCount; index++) {
      job.simulation.getProducer().produceEvent(0, List.of(key), false);
    }
  }
}
