package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobDefinition.Phase;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InputJobMonitorTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'kafka:1', topic = '${input}');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k;
      CREATE SINK results FROM v WITH (bootstrap_servers = 'kafka:1', topic = '${output}');
      """;

  private final InputJobMonitor monitor = new InputJobMonitor();
  private final JobTopology writer;
  private final JobTopology reader;

  InputJobMonitorTest() throws JobFileException {
    writer = createJob(1, "events", "unique");
    reader = createJob(2, "unique", "totals");
    setWriterPhase(Phase.RUNNING);
  }

  @Test
  void cancelledWriterIsReportedUntilItIsResumed() {
    recordLag(0, 100L);
    setWriterPhase(Phase.CANCELLED);

    assertThat(monitor.findDelayedInput(reader).orElseThrow())
        .contains("'unique'", "job 'job-1', which is not running");
    assertThat(monitor.findDelayedInput(writer)).isEmpty();

    setWriterPhase(Phase.RUNNING);
    recordLag(60_000, null);
    assertThat(monitor.findDelayedInput(reader)).isEmpty();
  }

  @Test
  void writerIsReportedWhileItsTopicIsBehind() {
    recordLag(0, 100L);
    recordLag(20_000, 3000L);
    assertThat(monitor.findDelayedInput(reader)).isEmpty();

    recordLag(32_000, 15_000L);
    assertThat(monitor.findDelayedInput(reader).orElseThrow()).contains("15 s");

    recordLag(33_000, 100L);
    assertThat(monitor.findDelayedInput(reader)).isEmpty();
  }

  @Test
  void writerWhoseLagStaysUnknownIsReported() {
    recordLag(0, null);
    recordLag(5000, null);
    assertThat(monitor.findDelayedInput(reader)).isEmpty();

    recordLag(15_000, null);
    assertThat(monitor.findDelayedInput(reader)).isPresent();
  }

  @Test
  void cancelledWriterIsReportedAtTheEndOfAChain() throws JobFileException {
    JobTopology last = createJob(3, "totals", "last");
    monitor.recordJobs(
        List.of(
            JobDefinition.of(writer, Phase.CANCELLED),
            JobDefinition.of(reader, Phase.RUNNING),
            JobDefinition.of(last, Phase.RUNNING)));

    assertThat(monitor.findDelayedInput(last).orElseThrow()).contains("job 'job-2'");
  }

  private void setWriterPhase(Phase phase) {
    monitor.recordJobs(
        List.of(JobDefinition.of(writer, phase), JobDefinition.of(reader, Phase.RUNNING)));
  }

  private void recordLag(long wallMillis, @Nullable Long lagMillis) {
    monitor.recordSinkLags(
        writer, List.of(new SinkLag("results", "unique", "v", lagMillis, lagMillis)), wallMillis);
  }

  private static JobTopology createJob(int id, String input, String output)
      throws JobFileException {
    return new JobTopology(
        id,
        "job-" + id,
        "job-" + id,
        JobCompiler.compileJob(SQL, Map.of("input", input, "output", output)),
        Parallelism.ofAggregateCount(1),
        HotKeyPolicy.DEFAULT,
        new InputTopic(input, List.of(0L)),
        List.of(new ResultTopic(output, List.of(0L), 1)));
  }
}
