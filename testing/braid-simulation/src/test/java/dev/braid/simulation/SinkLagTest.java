package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskStatistics.SinkBacklog;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The age of a sink's backlog may be unknown, but never too low. */
class SinkLagTest {
  private final ScriptedJob job =
      new ScriptedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);

  @Test
  void changesThatARestartedOwnerReplaysDoNotCountAsNew() {
    job.faults.restartTask(job.sink, 30 * SECOND);
    job.runWithLoad(15 * SECOND);
    assertThat(listAgesMillis()).singleElement().matches(age -> age > 10_000);

    job.restartTasks(job.owner);
    job.runWithLoad(5 * SECOND);

    assertThat(listAgesMillis()).allMatch(age -> age > 15_000);
    job.runWithLoad(20 * SECOND);
    assertThat(listAgesMillis()).singleElement().matches(age -> age < 2000);
    job.assertConverges();
  }

  @Test
  void eventsThatReachTheOwnerLateDoNotCountAsNew() {
    job.runWithLoad(SECOND);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.runWithLoad(15 * SECOND);
    job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));

    fetches.releaseItems();
    job.runWithLoad(2 * SECOND);

    long wallMillis = SimulationContext.START_WALL_MILLIS + job.getNanos() / MILLISECOND;
    assertThat(job.simulation.getMonitor().listSinkBacklogs(job.owner))
        .singleElement()
        .satisfies(
            backlog ->
                assertThat(backlog.computeLagMillis(wallMillis)).isBetween(17_000L, 20_000L));
  }

  @Test
  void eventsOfAnInitialBacklogDoNotCountAsNew() {
    ScriptedJob newJob = new ScriptedJob(options -> options.beforeSubmission = this::createBacklog);
    newJob.simulation.runFor(2 * SECOND);

    long wallMillis = SimulationContext.START_WALL_MILLIS + newJob.getNanos() / MILLISECOND;
    List<SinkBacklog> backlogs = newJob.simulation.getMonitor().listSinkBacklogs(newJob.owner);
    assertThat(backlogs).hasSize(1);
    long lagMillis = backlogs.get(0).computeLagMillis(wallMillis);
    assertThat(lagMillis).isGreaterThan(1000);
    expectFailure(
        "`braid_sink_lag_millis` is too low during an initial backlog",
        "lagMillis",
        () -> assertThat(lagMillis).as("lagMillis").isGreaterThan(30_000));
  }

  /** Produces an event 30 s before the submission, and holds all row frames. */
  private void createBacklog(Simulation simulation) {
    var producer = simulation.getProducer();
    producer.produceEvent(0, List.of(producer.getEventKey(0, "celebrity")), false);
    simulation.runFor(30 * SECOND);
    simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            packet ->
                ScriptedJob.containsMessage(
                    packet, header -> header.type() == MessageType.ROW_FRAME));
  }

  private List<Long> listAgesMillis() {
    return job.simulation.getMonitor().listSinkBacklogs(job.owner).stream()
        .map(SinkBacklog::ageMillis)
        .toList();
  }
}
