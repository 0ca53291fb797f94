package dev.braid.core.schema;

import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.connector.BatchStatus;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Adds the schemas to the input of jobs that read Avro. Other jobs get the partitions unchanged.
 */
public final class SchemaConnectors implements Connectors {
  private record ResolverKey(String uniqueName, RegistryTopic topic) {}

  private record SharedResolver(
      SchemaResolver resolver, SchemaPrefetcher prefetcher, Set<InputPartition> users) {}

  private final Connectors connectors;
  private final SchemaEnvironment environment;
  private final Map<ResolverKey, SharedResolver> resolvers = new HashMap<>();

  public SchemaConnectors(Connectors connectors, SchemaEnvironment environment) {
    this.connectors = connectors;
    this.environment = environment;
  }

  @Override
  public InputPartition openInputPartition(JobTopology job, int partition) {
    InputPartition input = connectors.openInputPartition(job, partition);
    String url = job.plan().source().schemaRegistryUrl();
    if (url == null) {
      return input;
    }
    RegistryTopic topic = new RegistryTopic(url, job.getInputTopicName(partition));
    ResolverKey key = new ResolverKey(job.uniqueName(), topic);
    SharedResolver shared =
        resolvers.computeIfAbsent(
            key,
            unused ->
                new SharedResolver(
                    new SchemaResolver(environment, job.name(), job.uniqueName(), topic),
                    new SchemaPrefetcher(
                        environment, new SchemaStore(environment.store(), job.uniqueName())),
                    new HashSet<>()));
    InputPartition resolving = new ResolvingPartition(input, key, shared, /* idChecks= */ null);
    shared.users.add(resolving);
    return resolving;
  }

  @Override
  public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
    return connectors.openResultWriter(job, sinkTask);
  }

  @Override
  public void requestGroupOffsets(
      JobTopology job, int viewGroup, Callback<Map<Integer, Long>> callback) {
    connectors.requestGroupOffsets(job, viewGroup, callback);
  }

  @Override
  public void copyOriginalSchemas(JobTopology job, Callback<Integer> callback) {
    String originalName = Objects.requireNonNull(job.origin()).uniqueName();
    new SchemaStore(environment.store(), job.uniqueName())
        .copySchemas(new SchemaStore(environment.store(), originalName), callback);
  }

  private final class ResolvingPartition implements InputPartition {
    private final InputPartition input;
    private final ResolverKey key;
    private final SharedResolver shared;
    private final @Nullable SchemaIdChecks idChecks;

    ResolvingPartition(
        InputPartition input,
        ResolverKey key,
        SharedResolver shared,
        @Nullable SchemaIdChecks idChecks) {
      this.idChecks = idChecks;
      this.input = input;
      this.key = key;
      this.shared = shared;
    }

    @Override
    public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
      return openReader(offset, lastLeaderEpoch, BatchChecksum.NONE, onAvailable);
    }

    @Override
    public RecordReader openReader(
        long offset, int lastLeaderEpoch, BatchChecksum lastBatch, Runnable onAvailable) {
      return new ResolvingReader(
          input.openReader(offset, lastLeaderEpoch, lastBatch, onAvailable),
          shared.resolver,
          idChecks,
          onAvailable);
    }

    @Override
    public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
      input.requestOffsetsAndEpochEnd(leaderEpoch, callback);
    }

    @Override
    public void requestBatchStatus(BatchChecksum checksum, Callback<BatchStatus> callback) {
      input.requestBatchStatus(checksum, callback);
    }

    @Override
    public InputStall.Cause classifyFailure(Exception failure) {
      return input.classifyFailure(failure);
    }

    @Override
    public InputPartition withSchemaIdChecks() {
      return new ResolvingPartition(input, key, shared, shared.resolver.getIdChecks());
    }

    @Override
    public void close() {
      if (shared.users.remove(this) && shared.users.isEmpty()) {
        resolvers.remove(key);
        shared.prefetcher.close();
      }
      input.close();
    }
  }
}
