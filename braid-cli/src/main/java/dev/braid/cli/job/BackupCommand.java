package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid backup}. */
@Command(
    name = "backup",
    description = "Refreshes the backup of every task of a job, and returns when that is complete.")
public final class BackupCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "How long to wait for the backups. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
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
    outputOptions.printResult(
        progress,
        output ->
            output.println(
                "All " + taskCount + " stateful tasks of job " + job + " have a new backup."));
  }
}
