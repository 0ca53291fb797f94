package dev.braid.server.api;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.server.http.HttpException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Refuses an update or a resumption that does not fit what Kafka holds now. */
final class StoredJobChecks {
  private record AddressChange(String oldServers, String newServers) {}

  private record Topic(String name, String id) {}

  private StoredJobChecks() {}

  /**
   * Checks that each new address of {@code moved} leads to the Kafka cluster that {@code stored}
   * has used. One topic's id proves that. If another was recreated, its task fails and can be
   * repaired.
   */
  static void checkAddresses(JobTopology stored, JobTopology moved, TopicAdministrator kafka)
      throws TopicException {
    Map<AddressChange, List<Topic>> topicsByChange = new LinkedHashMap<>();
    SourcePlan source = stored.plan().source();
    topicsByChange.put(
        new AddressChange(source.bootstrapServers(), moved.plan().source().bootstrapServers()),
        IntStream.range(0, source.listTopics().size())
            .mapToObj(
                index ->
                    new Topic(
                        source.listTopics().get(index), stored.input().listTopicIds().get(index)))
            .collect(Collectors.toCollection(ArrayList::new)));
    for (int index = 0; index < stored.results().size(); index++) {
      SinkPlan sink = stored.plan().sinks().get(index);
      topicsByChange
          .computeIfAbsent(
              new AddressChange(
                  sink.bootstrapServers(), moved.plan().sinks().get(index).bootstrapServers()),
              change -> new ArrayList<>())
          .add(new Topic(sink.topic(), stored.results().get(index).topicId()));
    }
    for (Map.Entry<AddressChange, List<Topic>> entry : topicsByChange.entrySet()) {
      AddressChange change = entry.getKey();
      if (!change.newServers().equals(change.oldServers())
          && !hasAnyTopic(change.newServers(), entry.getValue(), kafka)) {
        Topic topic = entry.getValue().get(0);
        throw HttpException.ofConflict(
            "job '%s' cannot move from Kafka at '%s' to '%s', which has no topic '%s' with the id %s. Its stored offsets are valid only in that topic"
                .formatted(
                    stored.name(),
                    change.oldServers(),
                    change.newServers(),
                    topic.name(),
                    topic.id()));
      }
    }
  }

  /**
   * Checks that Kafka has not lost records, so that added views count all that the job's first
   * views do, unless {@code request} states where they start. Repeating those views' start time
   * does not.
   */
  static void checkAddedViewStart(JobStatus status, SubmitRequest request) {
    JobTopology job = status.topology();
    if (statesOwnStart(job, request)) {
      return;
    }
    if (job.origin() != null && !job.origin().importedViews().isEmpty()) {
      throw HttpException.ofConflict(
          "an added view would lack the totals that job '%s' has imported. To accept that, give the source start_from = 'earliest', 'latest' or a time"
              .formatted(job.name()));
    }
    for (AcceptedGap gap : job.repairs().gaps()) {
      if (gap.cause() == Diagnosis.Kind.TOPIC_CHANGED) {
        throw createPartialTotalsRefusal(
            job, gap.source().index(), "its records when it was recreated");
      }
    }
    Stream<TaskId> repairedSources =
        job.repairs().gaps().stream()
            .filter(gap -> gap.tasks().isEmpty() && gap.isTruncation())
            .map(AcceptedGap::source);
    Optional<TaskId> truncatedSource =
        Stream.concat(repairedSources, status.truncatedSources().stream()).findFirst();
    if (truncatedSource.isPresent()) {
      int sourceIndex = truncatedSource.get().index();
      throw createPartialTotalsRefusal(
          job,
          sourceIndex,
          "records of partition " + job.locateSource(sourceIndex).partition() + " in a truncation");
    }
  }

  /**
   * Checks that views that start at {@code startOffsets} start no later than any view of {@code
   * job}.
   */
  static void checkStartOffsets(JobTopology job, List<Long> startOffsets) {
    for (int index = 0; index < startOffsets.size(); index++) {
      long jobOffset = Long.MAX_VALUE;
      for (int group : job.listActiveGroups()) {
        jobOffset = Math.min(jobOffset, job.getGroup(group).startOffsets().get(index));
      }
      if (startOffsets.get(index) > jobOffset) {
        throw createPartialTotalsRefusal(
            job,
            index,
            "offsets %d to %d of partition %d"
                .formatted(
                    jobOffset, startOffsets.get(index) - 1, job.locateSource(index).partition()));
      }
    }
  }

  static boolean statesOwnStart(JobTopology job, SubmitRequest request) {
    long startMillis = request.plan().source().startMillis();
    boolean isTime = startMillis != SourcePlan.EARLIEST && startMillis != SourcePlan.LATEST;
    return request.statesStart() && !(isTime && startMillis == job.plan().source().startMillis());
  }

  private static HttpException createPartialTotalsRefusal(
      JobTopology job, int sourceIndex, String loss) {
    return HttpException.ofConflict(
        ("an added view would count less than the other views of job '%s', because topic '%s' has lost %s."
                + " To accept that, give the source start_from = 'earliest', 'latest' or a later time")
            .formatted(job.name(), job.getInputTopicName(sourceIndex), loss));
  }

  private static boolean hasAnyTopic(String servers, List<Topic> topics, TopicAdministrator kafka)
      throws TopicException {
    for (Topic topic : topics) {
      if (kafka.findTopicId(servers, topic.name()).equals(Optional.of(topic.id()))) {
        return true;
      }
    }
    return false;
  }
}
