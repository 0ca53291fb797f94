package dev.braid.server.api;

import dev.braid.connectors.registry.RegistryClient;
import dev.braid.core.avro.WriterSchema;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.schema.RegistryTopic;
import dev.braid.core.schema.SchemaException;
import dev.braid.core.schema.SchemaStore;
import dev.braid.core.schema.StoredSchema;
import dev.braid.server.http.HttpException;
import dev.braid.state.object.ObjectStore;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Refuses to move a job to a schema registry that gives one of its stored ids another schema. The
 * sources check the ids that this leaves out, because the registry fails or is slow.
 */
record RegistryChange(ObjectStore store, RegistryClient registry) {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Blocks. {@code source} is the one that is to replace that of {@code job}. */
  void checkStoredIds(JobTopology job, SourcePlan source) {
    String url = source.schemaRegistryUrl();
    if (url == null || url.equals(job.plan().source().schemaRegistryUrl())) {
      return;
    }
    SortedMap<Integer, StoredSchema> schemas =
        TransferRoutes.<SortedMap<Integer, StoredSchema>>callStore(
                new SchemaStore(store, job.uniqueName())::listSchemas)
            .exceptionally(failure -> new TreeMap<>())
            .join();
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    for (Map.Entry<Integer, StoredSchema> entry : schemas.entrySet()) {
      int id = entry.getKey();
      if (System.nanoTime() - deadlineNanos < 0
          && entry.getValue().parseSchema() instanceof WriterSchema.Parsed stored
          && source.listTopics().stream()
              .allMatch(topic -> hasOtherSchema(new RegistryTopic(url, topic), id, stored))) {
        throw HttpException.ofConflict(
            "job '%s' cannot move to the registry %s, which has another schema for id %d than the job has stored. Import the schemas with their ids, or submit a new job with a start_from"
                .formatted(job.name(), url, id));
      }
    }
  }

  private boolean hasOtherSchema(RegistryTopic topic, int id, WriterSchema.Parsed stored) {
    try {
      return !stored.hasSameEncoding(registry.fetchSchema(topic, id).parseSchema());
    } catch (SchemaException unavailable) {
      return false;
    }
  }
}
