package dev.braid.cli.demo;

import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.output.Table;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Locale;
import java.util.Set;

/** Kills one worker, and prints what happened to every task. */
record WorkerFailure(LocalCluster cluster, BraidClient client, PrintWriter output) {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);

  /** Kills the worker that owns {@code sellerKey}, and returns when its tasks run elsewhere. */
  void killOwner(String sellerKey) {
    String owner =
        client.getPath(PollenfeedJob.NAME, View.SELLERS.getViewName(), sellerKey).owner();
    TaskSnapshot before = TaskSnapshot.readTasks(client);
    String worker = before.getWorker(owner);
    output.format(
        "%nkill -9 %d: %s, which runs %s, the owner of %s.%n",
        cluster.readManifest().getNode(worker).pid(), worker, owner, sellerKey);
    long startNanos = System.nanoTime();
    cluster.killNode(worker);

    Set<String> lostTasks = before.listTasksOn(worker);
    if (!new Deadline(RECOVERY_TIMEOUT)
        .waitUntil(() -> TaskSnapshot.readTasks(client).hasRecovered(lostTasks, before))) {
      throw new CommandException(
          "the tasks of %s do not run after %d s".formatted(worker, RECOVERY_TIMEOUT.toSeconds()));
    }
    output.format(
        Locale.ROOT,
        "Its %d tasks run again after %.1f s:%n",
        lostTasks.size(),
        (System.nanoTime() - startNanos) / 1e9);
    printChanges(before, TaskSnapshot.readTasks(client));
  }

  private void printChanges(TaskSnapshot before, TaskSnapshot after) {
    Table table = new Table("  TASK", "WORKER", "EPOCH");
    Set<String> restartedTasks = after.listRestartedTasks(before);
    for (String task : restartedTasks) {
      table.addRow(
          "  " + task,
          before.getWorker(task) + " -> " + after.getWorker(task),
          before.getTask(task).epoch() + " -> " + after.getTask(task).epoch());
    }
    table.print(output);
    output.format(
        "The other %d tasks kept their epochs: they were not restarted.%n%n",
        after.tasks().size() - restartedTasks.size());
  }
}
