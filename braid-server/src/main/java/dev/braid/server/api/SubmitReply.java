package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ViewGroup;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.record.SampleCheck;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The reply to a submission or an update: the job, and what a sample of its input has shown. */
record SubmitReply(@JsonUnwrapped JobReport job, List<String> warnings) {
  /** Checks the views that entered {@code job} last. It blocks while it reads from Kafka. */
  static List<String> checkInputSample(JobTopology job, TopicAdministrator topics) {
    JobPlan lastPlan = job.selectGroup(job.countGroups() - 1).plan();
    if (lastPlan.countActiveViews() == 0) {
      return List.of();
    }
    JobPlan plan =
        new JobPlan(
            lastPlan.source(),
            lastPlan.listActiveViews().stream().map(lastPlan.views()::get).toList(),
            List.of(),
            lastPlan.checkedViews());
    SampleCheck check = new SampleCheck(plan);
    JobOrigin origin = job.origin();
    // The registry may no longer have the schemas that such a job inherits.
    if (plan.source().readsAvro()
        && job.countGroups() == 1
        && origin != null
        && origin.inheritsSchemas()) {
      return listDeletedInput(job).toList();
    }
    List<String> schemaWarnings = InputSample.readSample(plan.source(), job.input(), topics, check);
    return Stream.of(
            listDeletedInput(job).toList(),
            schemaWarnings,
            check.listWarnings(),
            topics.listInputWarnings(plan.source()))
        .flatMap(List::stream)
        .toList();
  }

  private static Stream<String> listDeletedInput(JobTopology job) {
    return IntStream.range(0, job.plan().source().listTopics().size())
        .mapToObj(topicIndex -> describeDeletedInput(job, topicIndex))
        .flatMap(Optional::stream);
  }

  /** An import, or a {@code start_from} other than the earliest offset, needs no deleted record. */
  private static Optional<String> describeDeletedInput(JobTopology job, int topicIndex) {
    JobOrigin origin = job.origin();
    if (job.countGroups() == 1 && origin != null && !origin.importedViews().isEmpty()) {
      return Optional.empty();
    }
    ViewGroup group = job.getGroup(job.countGroups() - 1);
    LongSummaryStatistics deletedOffsets =
        IntStream.range(0, job.countSources())
            .filter(index -> job.locateSource(index).topicIndex() == topicIndex)
            .mapToLong(index -> JobOffsets.toKafkaOffset(group.startOffsets().get(index)))
            .filter(offset -> offset > 0)
            .summaryStatistics();
    if (group.source().startMillis() != SourcePlan.EARLIEST || deletedOffsets.getCount() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "Kafka has deleted the first %d offsets of topic '%s', in %d of %d partitions, so the new views do not count those records"
            .formatted(
                deletedOffsets.getSum(),
                group.source().listTopics().get(topicIndex),
                deletedOffsets.getCount(),
                job.input().createLayout().countPartitions(topicIndex)));
  }
}
