package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Progress;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.TerminalText;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid submit}. */
@Command(name = "submit", description = "Validates and starts a job, and returns when it runs.")
public final class SubmitCommand implements Runnable {
  @Spec private CommandSpec spec;
  @Mixin private JobFileOptions jobFile;
  @Mixin private OriginOptions originOptions;
  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Option(names = "--name", paramLabel = "NAME", description = "Default: the file's base name.")
  private @Nullable String name;

  @Option(
      names = "--parallelism",
      paramLabel = "TASKS_PER_VIEW",
      description = "The number of aggregate tasks of each view.")
  private @Nullable Integer parallelism;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "10m",
      description = "How long to wait until the job runs. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Option(
      names = "--update",
      description = "Apply the file's new views, sinks and Kafka addresses to the running job.")
  private boolean isUpdate;

  @Override
  public void run() {
    Map<String, Object> originFields = originOptions.toRequestFields(isUpdate);
    Map<String, String> defaultParameters =
        clientOptions
            .findLocalManifest()
            .map(local -> Map.of("kafka", local.kafka()))
            .orElse(Map.of());
    jobFile.checkJob(defaultParameters);
    String jobName = name != null ? name : getBaseName();
    BraidClient client = clientOptions.openClient();
    Map<String, String> parameters = jobFile.mergeParameters(defaultParameters);
    JsonNode stored =
        isUpdate
            ? client.updateJob(jobName, jobFile.getText(), parameters, parallelism)
            : client.submitJob(jobName, jobFile.getText(), parameters, parallelism, originFields);
    for (JsonNode warning : stored.path("warnings")) {
      spec.commandLine()
          .getErr()
          .println("warning: " + TerminalText.escapeControls(warning.asText()));
    }
    spec.commandLine().getErr().flush();
    Progress progress = new Progress(spec.commandLine().getErr());
    JsonNode status =
        client.waitUntilRunning(
            jobName,
            stored.path("task_count").asInt(),
            timeout,
            clause -> progress.maybePrint(() -> "Waiting for " + jobName + ": " + clause),
            current -> OriginOptions.checkNotRefused(client, current));
    outputOptions.printResult(
        status,
        output -> {
          output.println("Job " + jobName + " runs with " + status.path("task_count") + " tasks.");
          StatusCommand.printOrigin(status.path("origin"), output);
        });
  }

  private String getBaseName() {
    return String.valueOf(jobFile.getPath().getFileName()).replaceFirst("\\.[^.]*$", "");
  }
}
