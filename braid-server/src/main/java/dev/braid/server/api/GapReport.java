package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An accepted gap in a reply, with Kafka's offsets. docs/http.md defines the fields. */
record GapReport(
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topic,
    int partition,
    long fromOffset,
    long toOffset,
    String cause,
    String loss,
    List<String> tasks,
    String acceptedAt) {
  private static final int MAX_GAP_COUNT = 1_000;
  private static final int MAX_TASK_COUNT = 100;

  /** Describes the newest of {@code gaps}. */
  static List<GapReport> describeGaps(JobTopology job, List<AcceptedGap> gaps) {
    return gaps.stream()
        .skip(Math.max(0, gaps.size() - MAX_GAP_COUNT))
        .map(gap -> describeGap(job, gap))
        .toList();
  }

  static GapReport describeGap(JobTopology job, AcceptedGap gap) {
    List<TaskId> tasks = gap.tasks().isEmpty() ? List.of(gap.source()) : gap.tasks();
    ResultLoss resultLoss = gap.resultLoss();
    return new GapReport(
        resultLoss == null ? job.findTopicLabel(gap.source().index()) : null,
        resultLoss == null
            ? job.locateSource(gap.source().index()).partition()
            : resultLoss.partition(),
        JobOffsets.toKafkaOffset(gap.findFirstLostOffset()),
        JobOffsets.toKafkaOffset(gap.toOffset()),
        Labels.formatEnum(gap.cause()),
        gap.describeLoss(job),
        tasks.stream().limit(MAX_TASK_COUNT).map(job::getTaskName).toList(),
        Labels.formatTime(gap.acceptedWallMillis()));
  }
}
