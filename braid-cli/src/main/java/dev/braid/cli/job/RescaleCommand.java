package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid rescale}. */
@Command(
    name = "rescale",
    description =
        "Multiplies the aggregate tasks of each view while the job runs, and returns when that is complete.")
public final class RescaleCommand implements Runnable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Option(
      names = "--parallelism",
      paramLabel = "TASKS_PER_VIEW",
      required = true,
      description = "A multiple of the job's current parallelism.")
  private int parallelism;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "1h",
      description = "How long to wait. The rescale goes on afterwards. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  /** Returns the progress in the field {@code rescale} of a job's status. */
  static String describeProgress(JsonNode status) {
    JsonNode rescale = status.path("rescale");
    return "%s, from %d to %d tasks for each view: %d of %d tasks are split, and %d bytes are left to rewrite"
        .formatted(
            rescale.path("phase").asText(),
            rescale.path("previous_parallelism").asInt(),
            status.path("parallelism").asInt(),
            rescale.path("split_count").asInt(),
            rescale.path("parent_count").asInt(),
            rescale.path("inherited_bytes").asLong());
  }

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    String instance = client.getJob(job).path("instance").asText();
    JsonNode status = waitForCompletion(client, client.rescaleJob(job, instance, parallelism));
    outputOptions.printResult(
        status,
        output ->
            output.println(
                status.hasNonNull("rescale")
                    ? "Job %s is cancelled. It gets %d aggregate tasks for each view after it resumes."
                        .formatted(job, parallelism)
                    : "Job %s has %d aggregate tasks for each view.".formatted(job, parallelism)));
  }

  private JsonNode waitForCompletion(BraidClient client, JsonNode firstStatus) {
    Deadline deadline = new Deadline(timeout);
    Progress progress = new Progress(spec.commandLine().getErr());
    JsonNode status = firstStatus;
    while (isPending(status)) {
      String line = describeProgress(status);
      progress.maybePrint(() -> "Rescale: " + line);
      if (status.path("state").asText().equals("failed") || !deadline.waitForRetry(POLL_INTERVAL)) {
        throw new CommandException(
            "the rescale is not complete (%s), and continues as far as the job's tasks run; see `braid status %s`"
                .formatted(line, job));
      }
      status = client.getJob(job);
      if (!status.path("instance").equals(firstStatus.path("instance"))) {
        throw new CommandException("job " + job + " was deleted during its rescale");
      }
    }
    return status;
  }

  /** A coordinator that has not read the start yet reports the previous parallelism. */
  private boolean isPending(JsonNode status) {
    int reportedParallelism = status.path("parallelism").asInt();
    return reportedParallelism < parallelism
        || (reportedParallelism == parallelism
            && status.hasNonNull("rescale")
            && !status.path("state").asText().equals("cancelled"));
  }
}
