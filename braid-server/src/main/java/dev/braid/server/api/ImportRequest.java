package dev.braid.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.ImportedRowParser;
import dev.braid.core.repair.TopicSnapshot;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The field {@code import} of a submission.
 *
 * @param offsetsByTopic the first offset of each partition that the imported rows do not count
 */
record ImportRequest(List<String> views, Map<String, Map<Integer, Long>> offsetsByTopic) {
  /** Returns null if {@code body} has no such field. Throws {@link IllegalArgumentException}. */
  static @Nullable ImportRequest parseFields(JsonNode body) {
    if (!body.hasNonNull("import")) {
      return null;
    }
    JsonNode fields = body.get("import");
    if (fields.size() != 2
        || !fields.path("views").isArray()
        || fields.path("views").isEmpty()
        || !fields.path("offsets").isObject()) {
      throw new IllegalArgumentException(
          "import must have the form {\"views\": [VIEW, ...], \"offsets\": {TOPIC: {PARTITION: OFFSET}}}");
    }
    List<String> views = new ArrayList<>();
    fields.get("views").forEach(view -> views.add(SubmitRequest.getText("import.views", view)));
    Map<String, Map<Integer, Long>> offsetsByTopic = new TreeMap<>();
    for (Map.Entry<String, JsonNode> topic : fields.get("offsets").properties()) {
      offsetsByTopic.put(topic.getKey(), parseOffsets(topic.getKey(), topic.getValue()));
    }
    return new ImportRequest(views, offsetsByTopic);
  }

  /** Throws {@link IllegalArgumentException} unless the job can import {@link #views}. */
  JobOrigin createOrigin(SubmitRequest request) {
    if (request.statesStart()) {
      throw new IllegalArgumentException(
          "an import starts at its own offsets, so the source must not have start_from");
    }
    List<String> names = request.plan().views().stream().map(ViewPlan::name).toList();
    for (String view : views) {
      if (!names.contains(view)) {
        throw new IllegalArgumentException(
            "cannot import view '%s', because the job has only %s"
                .formatted(view, String.join(", ", names)));
      }
      ImportedRowParser.checkView(request.plan().views().get(names.indexOf(view)));
    }
    return JobOrigin.ofImport(views.stream().map(names::indexOf).distinct().sorted().toList());
  }

  /** Returns the topics of {@code source} with the stated offsets as their start. It blocks. */
  InputTopic resolveInput(SourcePlan source, TopicAdministrator topics) throws TopicException {
    InputTopic input = topics.describeInputTopic(source);
    TopicSnapshot snapshot =
        topics
            .bindToCluster(source.bootstrapServers(), input.clusterId())
            .captureTopics(source, Map.of());
    return input.withStartOffsets(arrangeOffsets(source, input.createLayout(), snapshot));
  }

  /** Returns the offsets by source index, or throws unless each is within its partition. */
  List<Long> arrangeOffsets(SourcePlan source, SourceLayout layout, TopicSnapshot snapshot) {
    offsetsByTopic.forEach(
        (topic, offsets) -> checkPartitionsExist(source, layout, topic, offsets.keySet()));
    List<Long> startOffsets = new ArrayList<>();
    for (int sourceIndex = 0; sourceIndex < layout.countSources(); sourceIndex++) {
      SourceLayout.Location location = layout.locateSource(sourceIndex);
      String topic = source.listTopics().get(location.topicIndex());
      String partition = "partition %d of topic '%s'".formatted(location.partition(), topic);
      Long offset = offsetsByTopic.getOrDefault(topic, Map.of()).get(location.partition());
      if (offset == null) {
        throw new IllegalArgumentException(
            "the import has no offset for %s; state 0 if the rows count none of its records"
                .formatted(partition));
      }
      int snapshotIndex = snapshot.layout().findSource(location);
      if (snapshotIndex < 0) {
        throw HttpException.ofUnavailable(partition + " was removed during the submission");
      }
      long firstOffset = snapshot.startOffsets().get(snapshotIndex);
      long endOffset = snapshot.endOffsets().get(snapshotIndex);
      if (offset < firstOffset) {
        throw new IllegalArgumentException(
            "the import starts at offset %d of %s, but Kafka has deleted the records before offset %d; export newer totals"
                .formatted(offset, partition, firstOffset));
      }
      if (offset > endOffset) {
        throw new IllegalArgumentException(
            "the import starts at offset %d of %s, which ends at offset %d"
                .formatted(offset, partition, endOffset));
      }
      startOffsets.add(offset);
    }
    return startOffsets;
  }

  private static void checkPartitionsExist(
      SourcePlan source, SourceLayout layout, String topic, Set<Integer> partitions) {
    int topicIndex = source.listTopics().indexOf(topic);
    if (topicIndex < 0) {
      throw new IllegalArgumentException(
          "the import has offsets for topic '%s', but the job reads %s"
              .formatted(topic, source.describeTopics()));
    }
    for (int partition : partitions) {
      if (layout.findSource(new SourceLayout.Location(topicIndex, partition)) < 0) {
        throw new IllegalArgumentException(
            "the import has an offset for partition %d, but topic '%s' has %d partitions"
                .formatted(partition, topic, layout.countPartitions(topicIndex)));
      }
    }
  }

  private static Map<Integer, Long> parseOffsets(String topic, JsonNode offsets) {
    if (!offsets.isObject()) {
      throw new IllegalArgumentException(
          "the import's offsets must have the form {TOPIC: {PARTITION: OFFSET}}, but '%s' has no object"
              .formatted(topic));
    }
    Map<Integer, Long> offsetsByPartition = new TreeMap<>();
    for (Map.Entry<String, JsonNode> entry : offsets.properties()) {
      int partition =
          (int)
              Request.parseLong(
                  "a partition of topic '" + topic + "'", entry.getKey(), 0, Integer.MAX_VALUE);
      String name = "the offset of partition %d of topic '%s'".formatted(partition, topic);
      if (offsetsByPartition.put(
              partition, Request.parseLong(name, entry.getValue().asText(), 0, Long.MAX_VALUE))
          != null) {
        throw new IllegalArgumentException(name + " is stated twice");
      }
    }
    return offsetsByPartition;
  }
}
