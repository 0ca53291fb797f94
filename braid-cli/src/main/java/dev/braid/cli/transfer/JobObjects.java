package dev.braid.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.base.bytes.FormatException;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.schema.StoredSchema;
import dev.braid.core.transfer.CopyWriter;
import dev.braid.core.transfer.JobDescription;
import dev.braid.state.CheckpointId;
import dev.braid.state.format.ObjectName;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The objects of one job's tasks, through the HTTP API. An instance is thread-safe. */
public record JobObjects(BraidClient client, JobDescription description)
    implements CopyWriter.Cluster {
  /** A transfer outlasts the restart of a node, also if the client knows only that one. */
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  /** {@code instance}, unless null, tells the job from others with its name. */
  public static JobObjects openJob(BraidClient client, String name, @Nullable String instance) {
    String description =
        retryRequest(() -> client.getDefinition(name, instance)).path("description").asText();
    try {
      return new JobObjects(client, JobDescription.decodeDescription(description));
    } catch (FormatException unknown) {
      throw new CommandException(
          unknown.getMessage() + "; use the cluster's release of braid", unknown);
    }
  }

  public JobTopology getTopology() {
    return description.topology();
  }

  @Override
  public JobDescription describeJob() {
    return openJob(client, getTopology().name(), getTopology().uniqueName()).description();
  }

  @Override
  public Optional<byte[]> getBackupObject(TaskId task, String object) {
    JobTopology job = getTopology();
    return retryRequest(
        () -> client.getBackupObject(job.name(), job.uniqueName(), job.getTaskName(task), object));
  }

  @Override
  public Map<Integer, StoredSchema> listSchemas() {
    JobTopology job = getTopology();
    Map<Integer, StoredSchema> schemas = new TreeMap<>();
    for (JsonNode entry :
        retryRequest(() -> client.listSchemas(job.name(), job.uniqueName())).path("schemas")) {
      boolean isRejection = entry.hasNonNull("rejection");
      schemas.put(
          entry.path("id").asInt(),
          new StoredSchema(isRejection, entry.path(isRejection ? "rejection" : "schema").asText()));
    }
    return schemas;
  }

  void putSchema(int id, StoredSchema schema) {
    JobTopology job = getTopology();
    var unused = retryRequest(() -> client.putSchema(job.name(), job.uniqueName(), id, schema));
  }

  void putObject(TaskId task, ObjectName name, byte[] content) {
    sendObject(task, name, /* isBase= */ false, content);
  }

  void putBase(TaskId task, CheckpointId id, byte[] content) {
    sendObject(task, ObjectName.ofCheckpoint(id), /* isBase= */ true, content);
  }

  private void sendObject(TaskId task, ObjectName name, boolean isBase, byte[] content) {
    JobTopology job = getTopology();
    var unused =
        retryRequest(
            () -> {
              client.putBaseObject(
                  job.name(),
                  job.uniqueName(),
                  job.getTaskName(task),
                  name.toString(),
                  isBase,
                  content);
              return name;
            });
  }

  private static <T> T retryRequest(Supplier<T> request) {
    Deadline deadline = new Deadline(RETRY_TIMEOUT);
    while (true) {
      try {
        return request.get();
      } catch (ApiException failure) {
        boolean isTransient =
            failure.getStatusCode() == ApiException.UNREACHABLE
                || failure.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE;
        if (!isTransient || !deadline.waitForRetry()) {
          throw failure;
        }
      }
    }
  }
}
