package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid cancel}. */
@Command(
    name = "cancel",
    description = "Stops a job. Submitting it again resumes it from its state.")
public final class CancelCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--delete-state",
      description = "Also delete the job's checkpoints. This cannot be undone.")
  private boolean deleteState;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    JsonNode response = clientOptions.openClient().cancelJob(job, deleteState);
    String outcome = deleteState ? "Its state is deleted." : "Its state is kept.";
    outputOptions.printResult(
        response, output -> output.println("Job " + job + " is cancelled. " + outcome));
  }
}
