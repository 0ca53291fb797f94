package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.registry.RegistryClient;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.job.InputTopic;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.record.RegistryPrefix;
import dev.braid.core.record.SampleCheck;
import dev.braid.core.schema.RegistryTopic;
import dev.braid.core.schema.SchemaException;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes the newest records of a source to a {@link SampleCheck}. It takes Avro schemas from the
 * registry and stores none, since no result depends on them.
 */
final class InputSample {
  private static final int MAX_REQUEST_COUNT = 8;

  private final SampleCheck check;
  private final RegistryClient registry;
  private final RegistryTopic topic;
  private final List<String> warnings = new ArrayList<>();
  private WriterSchemas schemas = WriterSchemas.NONE;
  private int requestCount;

  private InputSample(SampleCheck check, RegistryClient registry, RegistryTopic topic) {
    this.check = check;
    this.registry = registry;
    this.topic = topic;
  }

  /** Blocks, and returns a warning if the registry has not supplied a schema. */
  static List<String> readSample(
      SourcePlan source, InputTopic input, TopicAdministrator topics, SampleCheck check) {
    String url = source.schemaRegistryUrl();
    if (url == null) {
      topics.sampleInputTopic(source, input, check::addRecord);
      return List.of();
    }
    InputSample sample =
        new InputSample(
            check,
            topics.createRegistryClient(),
            new RegistryTopic(url, source.listTopics().get(0)));
    topics.sampleInputTopic(source, input, sample::addAvroRecord);
    return sample.warnings;
  }

  private void addAvroRecord(byte[] value) {
    if (!RegistryPrefix.hasSchemaId(value, 0, value.length)
        || tryResolveSchema(RegistryPrefix.readSchemaId(value, 0))) {
      check.addRecord(value);
    }
  }

  /** One failure ends the requests, because each may take until its timeout. */
  private boolean tryResolveSchema(int id) {
    if (!schemas.hasSchema(id) && warnings.isEmpty() && requestCount++ < MAX_REQUEST_COUNT) {
      try {
        schemas = schemas.withSchema(id, registry.fetchSchema(topic, id).parseSchema());
        check.setSchemas(schemas);
      } catch (SchemaException failure) {
        warnings.add(
            "a sampled record has schema id %d, but %s; unless the job has stored that schema, the record's partition waits for it"
                .formatted(id, failure.getMessage()));
      }
    }
    return schemas.hasSchema(id);
  }
}
