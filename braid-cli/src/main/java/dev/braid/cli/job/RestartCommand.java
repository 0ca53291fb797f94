package dev.braid.cli.job;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code braid restart}. */
@Command(
    name = "restart",
    description = "Discards one task's memory, as a crash would, and returns when it runs again.")
public final class RestartCommand implements Runnable {
  /** A failed source may still serve the task's replay, which takes less than this. */
  private static final Duration FAILED_SOURCE_TIMEOUT = Duration.ofSeconds(10);

  @Parameters(index = "0", paramLabel = "JOB")
  private String job;

  @Parameters(index = "1", paramLabel = "TASK", description = "An id that `braid tasks` lists.")
  private String task;

  @Option(
      names = "--hold",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "Keep the task down for this long first.")
  private Duration hold;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      defaultValue = "2m",
      description = "How long to wait for the recovery. Default: ${DEFAULT-VALUE}.")
  private Duration timeout;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    TaskInfo recovered = waitForRecovery(client, client.restartTask(job, task, hold));
    outputOptions.printResult(
        Json.MAPPER.valueToTree(recovered),
        output ->
            output.println(
                task + " runs on " + recovered.worker() + " in epoch " + recovered.epoch() + "."));
  }

  private TaskInfo waitForRecovery(BraidClient client, int stoppedEpoch) {
    Deadline deadline = new Deadline(hold.plus(timeout));
    Deadline replayDeadline = new Deadline(FAILED_SOURCE_TIMEOUT);
    while (true) {
      List<TaskInfo> tasks = client.listTasks(job);
      TaskInfo current =
          tasks.stream()
              .filter(candidate -> candidate.id().equals(task))
              .findAny()
              .orElseThrow(
                  () -> new CommandException("job " + job + " no longer has the task " + task));
      boolean isSuccessor = current.epoch() > stoppedEpoch;
      if (isSuccessor && current.isRunning()) {
        return current;
      }
      List<String> failedSources = isSuccessor ? listFailedSources(current, tasks) : List.of();
      if (failedSources.isEmpty()) {
        replayDeadline = new Deadline(FAILED_SOURCE_TIMEOUT);
      }
      if ((isSuccessor && current.state().equals("failed"))
          || replayDeadline.getRemainingTime().isNegative()
          || !deadline.waitForRetry()) {
        throw new CommandException(
            "%s has not recovered: its state is %s in epoch %d%s; see `braid status %s`"
                .formatted(
                    task,
                    current.state(),
                    current.epoch(),
                    failedSources.isEmpty()
                        ? ""
                        : ", and these sources have failed: " + String.join(", ", failedSources),
                    job));
      }
    }
  }

  /** Returns the failed sources, if {@code current} has restored its state and waits for input. */
  private static List<String> listFailedSources(TaskInfo current, List<TaskInfo> tasks) {
    boolean awaitsSources =
        List.of("aggregate", "partial").contains(current.kind())
            && current.state().equals("catching_up");
    return tasks.stream()
        .filter(each -> awaitsSources && each.kind().equals("source"))
        .filter(source -> source.state().equals("failed"))
        .map(TaskInfo::id)
        .toList();
  }
}
