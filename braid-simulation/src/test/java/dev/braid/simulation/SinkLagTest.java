package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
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

  private List<Long> listAgesMillis() {
    return job.simulation.getMonitor().listSinkBacklogs(job.owner).stream()
        .map(SinkBacklog::ageMillis)
        .toList();
  }
}
