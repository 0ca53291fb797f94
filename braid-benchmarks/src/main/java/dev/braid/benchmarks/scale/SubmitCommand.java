package dev.braid.benchmarks.scale;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale submit}. */
@Command(
    name = "submit",
    description = "Submits the main job, and times its start.",
    showDefaultValues = true,
    sortOptions = false)
final class SubmitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private ScaleJob job;

  @Option(
      names = "--wait-for-restore",
      description = "Also waits until all owners have downloaded their state.")
  private boolean waitsForRestore;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    long startMillis = job.submitJob(input, output);
    if (waitsForRestore) {
      Map<String, TaskInfo> owners = waitForRestore();
      output.printf(
          "all state is local %d ms after the submission%n",
          System.currentTimeMillis() - startMillis);
      Map<String, String> racksByWorker = job.listRacksByWorker();
      Map<String, Long> bytesByRack = new TreeMap<>();
      owners
          .values()
          .forEach(
              owner ->
                  bytesByRack.merge(
                      racksByWorker.getOrDefault(owner.worker(), "none"),
                      owner.restoredBytes(),
                      Long::sum));
      output.println("restored bytes by rack: " + bytesByRack);
    }
    return 0;
  }

  /** A listing of a large job lacks the metrics of some workers, so several are merged. */
  private Map<String, TaskInfo> waitForRestore() {
    BraidClient client = job.createClient();
    Map<String, TaskInfo> owners = new HashMap<>();
    job.waitUntil(
        "all state is local",
        () -> {
          client.listTasks(job.name).stream()
              .filter(task -> task.kind().equals("aggregate"))
              .forEach(
                  task ->
                      owners.merge(
                          task.id(),
                          task,
                          (earlier, later) -> earlier.isStateLocal() ? earlier : later));
          return owners.values().stream().allMatch(TaskInfo::isStateLocal);
        });
    return owners;
  }
}
