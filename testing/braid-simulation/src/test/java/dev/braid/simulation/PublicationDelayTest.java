package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.runtime.RemoteService.ServiceFault;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.state.store.StoreSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Known issues in which events are late, although no task on their path has failed. */
class PublicationDelayTest {
  @Test
  void sourceReadsItsBacklogDuringAStoreOutage() {
    ScriptedJob job = EmitLimitScheduleTest.createLaggingJob();
    job.produceKeyEvents(600);
    job.simulation.runUntil(
        "an emit limit is stored", () -> !job.faults.listCheckpoints(SOURCE).isEmpty());

    job.faults.disturbStore("store outage", ServiceFault.ofOutage(request -> true), 120 * SECOND);
    job.simulation.runFor(40 * SECOND);

    expectUnpublishedEvents(job, "A store outage stops a source with a backlog or a rule switch");
  }

  @Test
  void spilledRowReachesTheTopicOnceItIsReadableAfterARestore() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.spillRowCount = 16;
              options.store = new StoreSettings(64 << 10, 64 << 10, 1024, 0);
              options.coordinator = CoordinatorSettings.DEFAULT.withStoreBytesPerSecond(1 << 10);
            });
    job.faults.restartTask(job.sink, 20 * SECOND);
    job.simulation.runFor(6 * SECOND);
    job.produceEvents(6000, 1);
    job.produceKeyEvents(1);
    job.simulation.runFor(12 * SECOND);
    assertThat(job.getMetric(job.owner, TaskMetric.SPILLED_EDGES)).isPositive();
    job.getLoop(job.owner).getWorker().getDisk().eraseFiles();
    // Reads of all other keys would leave the key's own blocks to the download.
    job.simulation.getClient().disableRecoveryReads();
    job.restartTasks(job.owner);
    job.runUntilRunning(job.sink);
    job.readUntilKeyIsCurrent();

    job.simulation.runFor(10 * SECOND);

    long spilledEdgeCount = job.getMetric(job.owner, TaskMetric.SPILLED_EDGES);
    assertThat(spilledEdgeCount).isNotNegative();
    String description = "edges with undelivered spilled rows";
    expectFailure(
        "A result topic falls behind HTTP reads while rows are spilled",
        description,
        () -> assertThat(spilledEdgeCount).as(description).isZero());
  }

  @Test
  void rowsThatAHealthyEdgeSpillsReachTheTopicInTime() {
    ScriptedJob job =
        new ScriptedJob(
            options -> {
              options.spillRowCount = 16;
              options.storeLatencyNanos = 30 * MILLISECOND;
            });
    job.startCheckingIsolation();
    EventProducer producer = job.simulation.getProducer();

    expectFailure(
        "A result topic falls behind HTTP reads while rows are spilled",
        "IsolationChecker: result of",
        () -> {
          // Long keys spill before their sink stalls.
          for (int index = 0; index < 3000; index++) {
            producer.produceEvent(
                index % 2, List.of(producer.getKey(0, index + "x".repeat(400))), false);
            job.simulation.runFor(MILLISECOND);
          }
          job.assertConverges();
        });
  }

  private static void expectUnpublishedEvents(ScriptedJob job, String knownIssue) {
    long version = job.readKey(job.getLoop(job.owner)).row().version();
    assertThat(version).isPositive();
    job.assertConverges();
    String description = "version during the fault";
    expectFailure(
        knownIssue,
        description,
        () -> assertThat(version).as(description).isEqualTo(job.key.getEvents().size()));
  }
}
