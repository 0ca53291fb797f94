package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Progress;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.TerminalText;
import dev.braid.cli.transfer.JobImport;
import dev.braid.cli.transfer.JobObjects;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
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
  @Mixin private ImportOptions importOptions;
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
      description =
          "Apply the file's new views, sinks, appended columns, commit intervals and Kafka addresses to the running job.")
  private boolean isUpdate;

  @Option(
      names = "--allow-drop",
      description =
          "With --update, drop the views and sinks that the file lacks. That deletes a view's state for good.")
  private boolean allowsDrop;

  @Override
  public void run() {
    if (allowsDrop && !isUpdate) {
      throw new CommandException("--allow-drop needs --update");
    }
    Map<String, Object> originFields = new TreeMap<>(originOptions.toRequestFields(isUpdate));
    originFields.putAll(importOptions.toRequestFields(isUpdate || !originFields.isEmpty()));
    Map<String, String> defaultParameters =
        clientOptions
            .findLocalManifest()
            .map(local -> Map.of("kafka", local.kafka()))
            .orElse(Map.of());
    jobFile.checkJob(defaultParameters);
    for (String parameter : jobFile.listUnusedParameters()) {
      spec.commandLine()
          .getErr()
          .println("warning: --set has no effect, because the file has no ${" + parameter + "}");
    }
    String jobName = name != null ? name : getBaseName();
    BraidClient client = clientOptions.openClient();
    Map<String, String> parameters = jobFile.mergeParameters(defaultParameters);
    JsonNode stored =
        isUpdate
            ? client.updateJob(jobName, jobFile.getText(), parameters, parallelism, allowsDrop)
            : client.submitJob(jobName, jobFile.getText(), parameters, parallelism, originFields);
    for (JsonNode warning : stored.path("warnings")) {
      spec.commandLine()
          .getErr()
          .println("warning: " + TerminalText.escapeControls(warning.asText()));
    }
    spec.commandLine().getErr().flush();
    Progress progress = new Progress(spec.commandLine().getErr());
    Map<String, Long> importedRowCounts = new LinkedHashMap<>();
    if (originOptions.hasCopy()) {
      uploadState(
          client,
          stored,
          objects -> originOptions.uploadCopy(objects, progress, spec.commandLine().getErr()));
    } else if (importOptions.isImport()) {
      uploadState(
          client,
          stored,
          objects ->
              importedRowCounts.putAll(
                  JobImport.importFiles(objects, importOptions.parseImports(), progress)));
    }
    List<String> changes =
        isUpdate ? UpdateWait.waitForChanges(client, stored, timeout, progress) : List.of();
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
          importedRowCounts.forEach(
              (view, rowCount) ->
                  output.println(
                      "View "
                          + TerminalText.escapeControls(view)
                          + " starts with "
                          + rowCount
                          + " imported rows."));
          changes.forEach(output::println);
          output.println("Job " + jobName + " runs with " + status.path("task_count") + " tasks.");
          StatusCommand.printOrigin(status.path("origin"), output);
        });
  }

  /**
   * Deletes the {@code stored} job if its upload fails or a signal ends it, because it could never
   * start.
   */
  private void uploadState(BraidClient client, JsonNode stored, Consumer<JobObjects> upload) {
    String jobName = stored.path("name").asText();
    AtomicBoolean isUploading = new AtomicBoolean(true);
    Runnable onSignal =
        () -> {
          if (isUploading.getAndSet(false)) {
            spec.commandLine()
                .getErr()
                .println(
                    "braid: the upload was interrupted. "
                        + tryDeleteJob(client, stored).orElse("Job " + jobName + " is deleted"));
            spec.commandLine().getErr().flush();
          }
        };
    Runtime.getRuntime().addShutdownHook(new Thread(onSignal, "abort-upload"));
    try {
      upload.accept(JobObjects.openJob(client, jobName, stored.path("instance").asText()));
    } catch (RuntimeException failure) {
      Optional<String> advice = isUploading.get() ? tryDeleteJob(client, stored) : Optional.empty();
      throw advice.isEmpty()
          ? failure
          : new CommandException("%s%n%s".formatted(failure.getMessage(), advice.get()), failure);
    } finally {
      isUploading.set(false);
    }
  }

  /** Returns what the operator has to do if the job remains. */
  private static Optional<String> tryDeleteJob(BraidClient client, JsonNode stored) {
    String jobName = stored.path("name").asText();
    try {
      client.cancelJob(jobName, stored, /* deleteState= */ true, /* isForced= */ false, null);
      return Optional.empty();
    } catch (ApiException e) {
      return Optional.of(
          "Run `braid cancel %s --delete-state` before the next attempt (%s)"
              .formatted(jobName, e.getMessage()));
    }
  }

  private String getBaseName() {
    return String.valueOf(jobFile.getPath().getFileName()).replaceFirst("\\.[^.]*$", "");
  }
}
