package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.cli.Progress;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.transfer.CopyLocation;
import dev.braid.cli.transfer.JobObjects;
import dev.braid.core.job.JobTopology;
import dev.braid.core.transfer.CopyWriter;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid backup}. */
@Command(
    name = "backup",
    description =
        "Refreshes the backup of every task of a job, optionally copies all to another store, and returns when that is complete.")
public final class BackupCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int MAX_COPY_ATTEMPTS = 5;

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "How long to wait for the backups. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--to",
      paramLabel = "URI",
      description =
          "Also copy the backups to file:///PATH or s3://BUCKET/PREFIX, for `braid submit --from URI`. Only changes are written.")
  private @Nullable String targetUri;

  @Option(
      names = "--verify",
      description =
          "With --to, also read the unchanged objects of the copy, and replace damaged ones.")
  private boolean verifiesCopy;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    if (targetUri != null) {
      try (CopyLocation target =
          CopyLocation.openLocation(targetUri, /* createsDirectory= */ true)) {
        copyJob(client, target);
      }
      return;
    }
    if (verifiesCopy) {
      throw new CommandException("--verify needs --to");
    }
    JsonNode progress = refreshBackups(client);
    outputOptions.printResult(
        progress,
        output ->
            output.println(
                "All "
                    + progress.path("task_count")
                    + " stateful tasks of job "
                    + job
                    + " have a new backup."));
  }

  private void copyJob(BraidClient client, CopyLocation target) {
    for (int attempt = 0; attempt < MAX_COPY_ATTEMPTS; attempt++) {
      JobObjects objects = JobObjects.openJob(client, job, null);
      if (objects.getTopology().awaitsStart()) {
        throw new CommandException("job " + job + " has not started, so it has no state to copy");
      }
      target.checkIsOutsideOf(objects.getTopology().input().groupOwnerStorage());
      var unusedProgress = refreshBackups(client);
      CopyWriter.Result copy =
          target.tryCopy(objects, verifiesCopy, new Progress(spec.commandLine().getErr()));
      if (copy != null) {
        printCopy(copy, findRetention(client, objects.getTopology(), copy));
        return;
      }
    }
    throw new CommandException(
        "job %s or its copy has changed during each of %d attempts; the earlier copy is intact"
            .formatted(job, MAX_COPY_ATTEMPTS));
  }

  private JsonNode findRetention(BraidClient client, JobTopology topology, CopyWriter.Result copy) {
    try {
      return client.findInputRetention(job, topology.uniqueName(), copy.neededOffsets());
    } catch (ApiException e) {
      throw new CommandException(
          "the copy is complete, but it is unknown how long Kafka keeps its input: "
              + e.getMessage(),
          e);
    }
  }

  private void printCopy(CopyWriter.Result copy, JsonNode retention) {
    if (retention.path("is_deleted").asBoolean()) {
      throw new CommandException(
          "the copy is complete, but Kafka has already deleted input that it needs; raise the input topic's retention, and repeat the command");
    }
    ObjectNode result =
        Json.MAPPER
            .createObjectNode()
            .put("name", job)
            .put("task_count", copy.taskCount())
            .put("total_bytes", copy.totalBytes())
            .put("written_bytes", copy.writtenBytes());
    result.set("usable_until", retention.get("retained_until"));
    result.set("has_size_limit", retention.get("has_size_limit"));
    outputOptions.printResult(
        result,
        output -> {
          output.println(
              "Copied the %d stateful tasks of job %s to %s: %d bytes, of which %d were new."
                  .formatted(
                      copy.taskCount(), job, targetUri, copy.totalBytes(), copy.writtenBytes()));
          output.println(
              (retention.hasNonNull("retained_until")
                      ? "Kafka keeps the input that the copy needs until "
                          + retention.get("retained_until").asText()
                      : "Kafka keeps the input that the copy needs without a time limit")
                  + (retention.path("has_size_limit").asBoolean()
                      ? ", unless retention.bytes deletes it earlier."
                      : "."));
        });
  }

  private JsonNode refreshBackups(BraidClient client) {
    Deadline deadline = new Deadline(timeout);
    long requestId = ThreadLocalRandom.current().nextLong(1L << 53);
    JsonNode progress = client.pollBackup(job, requestId);
    while (progress.path("pending_task_count").asInt() > progress.path("failed_task_count").asInt()
        && deadline.waitForRetry(POLL_INTERVAL)) {
      progress = client.pollBackup(job, requestId);
    }
    int taskCount = progress.path("task_count").asInt();
    int pendingCount = progress.path("pending_task_count").asInt();
    if (pendingCount > 0) {
      throw new CommandException(
          "%d of %d tasks have no new backup, such as %s, and %d of those have failed; see `braid status %s`"
              .formatted(
                  pendingCount,
                  taskCount,
                  progress.path("pending_tasks").path(0).asText(),
                  progress.path("failed_task_count").asInt(),
                  job));
    }
    return progress;
  }
}
