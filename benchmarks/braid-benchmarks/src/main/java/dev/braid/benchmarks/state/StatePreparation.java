package dev.braid.benchmarks.state;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.core.task.TaskSettings;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Replaces the empty state of running aggregate tasks by seeded state. */
final class StatePreparation {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(5);
  private static final long POLL_PERIOD_MILLIS = 200;

  private StatePreparation() {}

  /** Returns once {@code tasks} run again, and have all their state on their workers' disks. */
  static void loadState(
      BenchmarkCluster cluster, List<TaskInfo> tasks, StateSeeder seeder, Runnable onSeeded)
      throws InterruptedException {
    BraidClient client = cluster.openClient();
    List<String> ids = tasks.stream().map(TaskInfo::id).toList();
    // The seeder needs a checkpoint of each task, for its metadata.
    AccountLoad.sendIgnoredEvents(cluster.getKafka(), TaskSettings.DEFAULT.replayBudget() + 1);
    waitForTasks(
        client, ids, "a checkpoint", task -> task.metrics().getOrDefault("checkpoints", 0L) > 0);
    ids.parallelStream()
        .forEach(id -> client.restartTask(AccountJob.NAME, id, Duration.ofHours(1)));
    waitForTasks(client, ids, "the hold", task -> task.state().equals("held"));
    seeder.seedTasks(
        tasks.stream().collect(Collectors.toMap(AccountJob::parseIndex, TaskInfo::storagePrefix)));
    onSeeded.run();
    ids.parallelStream().forEach(id -> client.restartTask(AccountJob.NAME, id, Duration.ZERO));
    waitForTasks(client, ids, "the download", AccountJob::isRestored);
  }

  static void waitForTasks(
      BraidClient client, List<String> ids, String event, Predicate<TaskInfo> condition)
      throws InterruptedException {
    Deadline deadline = new Deadline(STEP_TIMEOUT);
    while (true) {
      List<TaskInfo> waiting =
          AccountJob.listTasks(client).stream()
              .filter(condition.negate())
              .filter(task -> ids.contains(task.id()))
              .toList();
      if (waiting.isEmpty()) {
        return;
      }
      if (!deadline.waitForRetry()) {
        throw new CommandException(
            "%d tasks still wait for %s after %s, such as %s"
                .formatted(waiting.size(), event, STEP_TIMEOUT, waiting.get(0)));
      }
      Thread.sleep(POLL_PERIOD_MILLIS);
    }
  }

  /** Waits until the list of all tasks meets {@code condition}. */
  static void waitUntil(BraidClient client, String event, Predicate<List<TaskInfo>> condition)
      throws InterruptedException {
    waitUntil(client, event, STEP_TIMEOUT, condition);
  }

  static void waitUntil(
      BraidClient client, String event, Duration timeout, Predicate<List<TaskInfo>> condition)
      throws InterruptedException {
    Deadline deadline = new Deadline(timeout);
    while (!condition.test(AccountJob.listTasks(client))) {
      if (!deadline.waitForRetry()) {
        throw new CommandException("%s has not ended after %s".formatted(event, timeout));
      }
      Thread.sleep(POLL_PERIOD_MILLIS);
    }
  }
}
