package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code braid repair}. */
@Command(
    name = "repair",
    description = "Restarts or rebuilds the failed tasks of a job, and returns when they run.")
public final class RepairCommand implements Runnable {
  @Parameters(paramLabel = "JOB")
  private String job;

  @Option(
      names = "--accept-loss",
      description =
          "Continue without records that Kafka cannot supply, if no published row would fall. This cannot be undone. Without this option, such a repair only names the records.")
  private boolean acceptsLoss;

  @Option(
      names = "--resume-from",
      paramLabel = "OFFSETS",
      description =
          "The first uncounted offsets of a recreated input topic: [TOPIC:]PARTITION=OFFSET,... for all partitions, earliest or latest.")
  private @Nullable String resumeFrom;

  @Option(
      names = "--take-over",
      description =
          "Write to result topics that belong to the cluster on another store. Use it after the store was moved, when that cluster is gone for good.")
  private boolean takesOver;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "30m",
      description = "How long to wait for the tasks. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;
  @Spec private CommandSpec specification;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    Map<String, TaskInfo> earlierTasks =
        client.listTasks(job).stream().collect(Collectors.toMap(TaskInfo::id, task -> task));
    JsonNode repair = client.repairJob(job, acceptsLoss, takesOver, resumeFrom);
    outputOptions.printResult(
        repair,
        output -> {
          Table.ofObjects(repair.path("tasks"), "task", "action").print(output);
          StatusCommand.printGaps(repair.path("gaps"), output);
        });
    Map<String, Integer> failedEpochs = new HashMap<>();
    repair
        .path("tasks")
        .forEach(task -> failedEpochs.put(task.path("task").asText(), task.path("epoch").asInt()));
    waitForNextEpochs(
        client,
        task -> {
          TaskInfo earlier = earlierTasks.getOrDefault(task.id(), task);
          // A new result topic gives all tasks of its sink a new prefix, whether or not they had
          // failed.
          return task.epoch() <= failedEpochs.getOrDefault(task.id(), -1)
              || (task.epoch() == earlier.epoch()
                  && !task.storagePrefix().equals(earlier.storagePrefix()));
        });
    Progress progress = new Progress(specification.commandLine().getErr());
    client.waitUntilRunning(
        job,
        0,
        timeout,
        state -> progress.maybePrint(() -> "Waiting for job " + job + ": " + state));
  }

  /** Another coordinator may show the repaired failures for a moment longer. */
  private void waitForNextEpochs(BraidClient client, Predicate<TaskInfo> isOutdated) {
    Deadline deadline = new Deadline(timeout);
    while (client.listTasks(job).stream().anyMatch(isOutdated)) {
      if (!deadline.waitForRetry()) {
        throw new CommandException(
            "the repaired tasks have not started after " + timeout.toSeconds() + " s");
      }
    }
  }
}
