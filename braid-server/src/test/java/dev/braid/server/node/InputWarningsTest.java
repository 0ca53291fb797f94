package dev.braid.server.node;

import static dev.braid.server.node.InputWarnings.MIN_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputWarningsTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'kafka:1', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k;
      """;

  private final InputWarnings warnings = new InputWarnings();
  private final JobTopology job;

  InputWarningsTest() throws JobFileException {
    job =
        new JobTopology(
            1,
            "shop",
            "shop-0",
            JobCompiler.compileJob(SQL, Map.of()),
            Parallelism.ofAggregateCount(2),
            HotKeyPolicy.DEFAULT,
            new InputTopic("id", List.of(0L)),
            List.of());
  }

  @Test
  void rejectionsCauseAtMostOneLineAMinuteAndNoneIsOmitted() {
    assertThat(reportRejections(0, 0)).isEmpty();
    assertThat(reportRejections(1, 0))
        .containsExactly(
            "Job shop has 1 rejected records in this worker's tasks since its start, of which 1 are"
                + " new to this log. One is at offset 9 of partition 0: two lines");
    assertThat(reportRejections(50_000, MIN_INTERVAL_NANOS - 1)).isEmpty();
    assertThat(reportRejections(50_000, MIN_INTERVAL_NANOS))
        .singleElement()
        .asString()
        .contains("50000 rejected", "49999 are new");
    assertThat(reportRejections(50_000, 5 * MIN_INTERVAL_NANOS)).isEmpty();
  }

  @Test
  void expiredEventsHaveTheirOwnLimit() {
    reportRejections(1, 0);

    assertThat(reportCount(new TaskId(TaskKind.AGGREGATE, 0, 1), TaskMetric.EXPIRED_EVENTS, 30, 0))
        .singleElement()
        .asString()
        .contains("30 events that were left out of expired windows", "aggregate-v-1");
  }

  @ParameterizedTest
  @CsvSource({
    "REJECTED_RECORDS, SHARED_REJECTED_RECORDS",
    "UNMATCHED_RECORDS, SHARED_UNMATCHED_RECORDS"
  })
  void recordThatAnAddedViewSharesCountsOnce(TaskMetric metric, TaskMetric sharedMetric) {
    List<TaskStatistics> sources =
        List.of(
            new TaskStatistics(
                1,
                TaskId.ofSource(1, 0),
                1,
                Map.of(metric, 5L, sharedMetric, 3L),
                List.of(),
                List.of()),
            new TaskStatistics(1, TaskId.ofSource(0), 1, Map.of(metric, 4L), List.of(), List.of()));

    assertThat(warnings.collectLines(List.of(job), sources, 0))
        .singleElement()
        .asString()
        .contains("has 6 ", "6 are new");
  }

  private List<String> reportRejections(long count, long nowNanos) {
    return reportCount(TaskId.ofSource(0), TaskMetric.REJECTED_RECORDS, count, nowNanos);
  }

  private List<String> reportCount(TaskId task, TaskMetric metric, long count, long nowNanos) {
    List<RejectedRecord> recent = List.of(new RejectedRecord(0, 9, "two\nlines"));
    TaskStatistics statistics =
        new TaskStatistics(1, task, 1, Map.of(metric, count), List.of(), recent);
    return warnings.collectLines(List.of(job), List.of(statistics), nowNanos);
  }
}
