package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.workload.EventProducer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Faults that seeds once found. For each, a mutation {@code regression-*} puts the fault back. */
class RegressionScheduleTest {
  @Test
  void spilledRowsDrainWithoutWaitingForTheCommitInterval() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.spillRowCount = 1;
              options.sinkTaskCount = 1;
            });
    job.faults.restartTask(job.sink, 20 * SECOND);
    job.produceColdEvents(0, 20);
    job.simulation.runFor(10 * SECOND);
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < 6000; index++) {
      producer.produceEvent(0, List.of(producer.getEventKey(0, "spilled-" + index)), false);
    }
    job.simulation.runFor(2 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isOne();

    job.runUntilEpoch(job.sink, 2);
    // The owner has about 3,000 rows, which take 9 s at 32 rows for each commit interval.
    job.simulation.runFor(5 * SECOND);

    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isZero();
    job.assertConverges();
  }

  /** A successor with the stored trim offset may have to derive a hot set from that block. */
  @Test
  void retentionMarginKeepsTheBlockBeforeATrimOffsetUntilThatIsStored() {
    ScriptedJob job = new ScriptedJob();
    var ownerPuts = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceKeyEvents(10 * ScriptedJob.BLOCK_SIZE + 1);
    job.simulation.runFor(5 * SECOND);
    // Otherwise the margin would keep all input, for tasks that have no backup.
    job.getInputLog().deleteRecordsBefore(1);
    var sourcePuts = job.holdStoreRequests(ScriptedJob.SOURCE, "put", ".checkpoint");
    ownerPuts.releaseItems();
    job.simulation.getMonitor().enableRetention();
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getInputLog().getStartOffset()).isEqualTo(9L * ScriptedJob.BLOCK_SIZE);
    sourcePuts.releaseItems();
    job.runUntilInputIsDeleted();
    job.assertConverges();
  }
}
