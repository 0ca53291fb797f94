package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.RecordSizeLimit;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row above its topic's size limit stays unconfirmed, and delays no other row. */
class OversizedRowTest {
  private final ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @ValueSource(strings = {"none", "owner", "sink"})
  void rowIsReportedUntilTheLimitIsRaised(String restartedTask) {
    rejectKey();
    job.produceKeyEvents(1);
    job.simulation.runFor(3 * SECOND);
    if (!restartedTask.equals("none")) {
      job.restartTasks(restartedTask.equals("owner") ? job.owner : job.sink);
    }
    job.simulation.runFor(3 * SECOND);
    job.produceColdEvents(1, 100);
    job.simulation.runFor(2 * SECOND);

    assertThat(countWrittenRows()).isEqualTo(100);
    assertThat(listMessages()).singleElement().asString().contains("celebrity", "at least 5000");

    job.simulation.getKafka().setSizeLimit(RecordSizeLimit.NONE);
    job.simulation.runFor(25 * SECOND);

    assertThat(countWrittenRows()).isEqualTo(101);
    assertThat(listMessages()).isEmpty();
    job.assertConverges();
  }

  @Test
  void rowIsNotRetriedWhileItsCommitIsPending() {
    rejectKey();
    job.produceKeyEvents(1);
    job.simulation.runFor(9 * SECOND);
    job.simulation.getKafka().setSizeLimit(RecordSizeLimit.NONE);
    var commits = job.holdKafkaRequests(job.sink, "commit");
    job.produceKeyEvents(1);
    job.simulation.runFor(3 * SECOND);

    commits.releaseItems();
    job.simulation.runFor(15 * SECOND);

    assertThat(countWrittenRows()).isOne();
    job.assertConverges();
  }

  @Test
  void rowCountsTowardTheLagOfItsSink() {
    rejectKey();
    job.produceKeyEvents(1);

    job.simulation.runFor(31 * SECOND);

    assertThat(job.simulation.getMonitor().listSinkBacklogs(job.owner))
        .singleElement()
        .satisfies(backlog -> assertThat(backlog.ageMillis()).isGreaterThan(30_000));
  }

  private void rejectKey() {
    int rejectedLength = job.key.encodeKey().length;
    job.simulation
        .getKafka()
        .setSizeLimit(
            (keyLength, valueLength) ->
                keyLength == rejectedLength ? OptionalInt.of(5000) : OptionalInt.empty());
  }

  private long countWrittenRows() {
    return job.simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == TaskKind.SINK)
        .mapToLong(task -> job.getMetric(task, TaskMetric.ROWS_WRITTEN))
        .sum();
  }

  private List<String> listMessages() {
    return job.simulation.getMonitor().listProblems(job.owner).stream()
        .map(DeliveryProblem::message)
        .toList();
  }
}
