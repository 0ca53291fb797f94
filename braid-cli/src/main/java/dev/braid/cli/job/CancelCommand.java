package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid cancel}. */
@Command(
    name = "cancel",
    description =
        "Stops a job after final checkpoints. Submitting it again resumes it from its state.")
public final class CancelCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--delete-state",
      description = "Also delete the job's checkpoints. This cannot be undone.")
  private boolean deleteState;

  @Option(names = "--force", description = "Do not wait for final checkpoints.")
  private boolean isForced;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long to wait for the final checkpoints. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Spec private CommandSpec spec;
  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  /** The last problems that the job has reported. A cancelled job reports none. */
  private List<String> problemMessages = List.of();

  /** Whether the last status has shown the cancellation. */
  private boolean hasBegun;

  @Override
  public void run() {
    JsonNode response = cancelJob(clientOptions.openClient());

    String outcome = deleteState ? "Its state is deleted." : "Its state is kept.";
    outputOptions.printResult(
        response,
        output -> {
          output.println("Job " + job + " is cancelled. " + outcome);
          StatusCommand.printFinalOffsets(response, output);
        });
    if (deleteState) {
      return;
    }
    if (!response.path("has_final_checkpoint").asBoolean()) {
      reportIncompleteStop(
          "has no complete final checkpoint. To resume it, Kafka must keep the records since its last checkpoints.");
    } else if (!response.has("has_delivered_rows")) {
      printWarning("Nodes before 0.4.0 do not report whether the result topics have all rows.");
    } else if (!response.path("has_delivered_rows").asBoolean()) {
      problemMessages.forEach(this::printWarning);
      reportIncompleteStop(
          "may have rows that its result topics lack. Resuming the job writes them, except those of expired windows.");
    }
  }

  private void reportIncompleteStop(String problem) {
    if (!isForced) {
      throw new CommandException("job " + job + " " + problem);
    }
    printWarning("Job " + job + " " + problem);
  }

  /** A request times out long before {@link #timeout}, while the cancellation continues. */
  private JsonNode cancelJob(BraidClient client) {
    Deadline deadline = new Deadline(timeout);
    JsonNode status = requestStatus(client);
    while (true) {
      try {
        return client.cancelJob(
            job, status, deleteState, isForced, deleteState || isForced ? null : deadline);
      } catch (ApiException e) {
        boolean isOverdue = !deadline.waitForRetry();
        boolean isTimeout =
            e.getStatusCode() == HttpURLConnection.HTTP_UNAVAILABLE
                || (isOverdue && e.getStatusCode() == ApiException.UNREACHABLE);
        if (!isTimeout || !isCancelling(client)) {
          throw e;
        }
        if (isOverdue) {
          problemMessages.forEach(this::printWarning);
          throw new CommandException(
              "the cancellation of job %s has not ended within %s s, and continues: %s"
                  .formatted(job, timeout.toSeconds(), e.getMessage()),
              e);
        }
        printWarning("Still waiting: " + e.getMessage());
      }
    }
  }

  /** A status that times out under the cancellation's load does not end the command. */
  private boolean isCancelling(BraidClient client) {
    try {
      hasBegun =
          List.of("cancelling", "cancelled").contains(requestStatus(client).path("state").asText());
    } catch (ApiException e) {
      if (!hasBegun || e.getStatusCode() != HttpURLConnection.HTTP_UNAVAILABLE) {
        throw e;
      }
    }
    return hasBegun;
  }

  private JsonNode requestStatus(BraidClient client) {
    JsonNode status = client.getJob(job);
    if (!status.path("problems").isEmpty()) {
      problemMessages = status.path("problems").findValuesAsText("message");
    }
    return status;
  }

  private void printWarning(String message) {
    spec.commandLine().getErr().println(message);
    spec.commandLine().getErr().flush();
  }
}
