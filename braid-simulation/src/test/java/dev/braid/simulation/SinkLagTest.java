package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskStatistics.SinkBacklog;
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

  private List<Long> listAgesMillis() {
    return job.simulation.getMonitor().listSinkBacklogs(job.owner).stream()
        .map(SinkBacklog::ageMillis)
        .toList();
  }
}
