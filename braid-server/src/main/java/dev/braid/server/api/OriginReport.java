package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.StartLoss;
import dev.braid.core.plan.ViewPlan;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The job from whose state a job starts, in a reply. docs/http.md defines the fields. */
record OriginReport(
    String kind,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String job,
    String state,
    int lossCount,
    List<Loss> losses) {

  private static final int MAX_LOSS_COUNT = 10_000;

  /** A {@link StartLoss} with Kafka's offsets. */
  record Loss(
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topic,
      int partition,
      long fromOffset,
      long toOffset,
      String cause,
      String loss,
      List<String> views,
      List<String> tasks) {}

  static @Nullable OriginReport describeOrigin(JobTopology job) {
    JobOrigin origin = job.origin();
    return origin == null
        ? null
        : new OriginReport(
            Labels.formatEnum(origin.kind()),
            origin.name(),
            Labels.formatEnum(origin.state()),
            origin.losses().size(),
            origin.losses().stream()
                .limit(MAX_LOSS_COUNT)
                .map(loss -> describeLoss(job, loss))
                .toList());
  }

  private static Loss describeLoss(JobTopology job, StartLoss loss) {
    return new Loss(
        job.findTopicLabel(loss.source().index()),
        job.locateSource(loss.source().index()).partition(),
        JobOffsets.toKafkaOffset(loss.fromOffset()),
        JobOffsets.toKafkaOffset(loss.toOffset()),
        Labels.formatEnum(loss.cause()),
        loss.describeLoss(job),
        job.listViews(loss.source().stage()).stream().map(ViewPlan::name).toList(),
        loss.tasks().stream().map(job::getTaskName).toList());
  }
}
