package dev.braid.server.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TaskMetricsTest {
  private static final String LABELS = "{job_name=\"shop\",kind=\"source\"} ";

  private final TaskMetrics taskMetrics = new TaskMetrics();

  @Test
  void gaugesShowTheSumOrTheWorstTask() {
    assertThat(scrapeLines(createSource(0, 1, 10), createSource(1, 1, 30)))
        .contains(
            "braid_task_lag_offsets" + LABELS + "40.0",
            "braid_task_checkpoint_age_millis" + LABELS + "30.0",
            "braid_task_retention_margin_offsets" + LABELS + "10.0");
  }

  @Test
  void counterDoesNotFallWhenATaskRestartsOrLeaves() {
    String counter = "braid_task_records_read_total" + LABELS;
    assertThat(scrapeLines(createSource(0, 1, 10), createSource(1, 1, 30)))
        .contains(counter + "40.0");
    assertThat(scrapeLines(createSource(0, 2, 1), createSource(1, 1, 31)))
        .contains(counter + "42.0");
    assertThat(scrapeLines()).contains(counter + "42.0");
  }

  private List<String> scrapeLines(TaskStatistics... tasks) {
    NodeMetrics metrics = new NodeMetrics(Runnable::run);
    metrics.addSampler(
        samples -> taskMetrics.addSamples(List.of(tasks), Map.of(1, "shop"), samples));
    return new String(metrics.scrapeText().join(), StandardCharsets.UTF_8).lines().toList();
  }

  private static TaskStatistics createSource(int partition, int epoch, long value) {
    Map<TaskMetric, Long> values =
        Map.of(
            TaskMetric.RECORDS_READ, value,
            TaskMetric.LAG_OFFSETS, value,
            TaskMetric.CHECKPOINT_AGE_MILLIS, value,
            TaskMetric.RETENTION_MARGIN_OFFSETS, value);
    return new TaskStatistics(1, TaskId.ofSource(partition), epoch, values, List.of(), List.of());
  }
}
